// The JSON of ../src/overview.rs, and the page's own state.

type Point = [number, number];

interface Waits {
  p50: number;
  p99: number;
  p999: number;
}

interface Totals {
  capacity_kbps: number;
  supply_kbps: number;
  spent_kbps: number;
  demand_kbps: number;
  issued_per_s: number;
  single_path_per_s: number;
  refused_per_s: Record<string, number>;
  enc_wait_ms: Waits | null;
  dec_wait_ms: Waits | null;
}

interface NodeView {
  name: string;
  at_km: Point;
  state: "ready" | "drained" | "catching-up" | "unreachable" | "retired";
  error: string | null;
  issued_per_s: number;
  refused_per_s: number;
  stock_bytes: number;
  uncollected_keys: number;
}

interface LinkView {
  ends: [string, string];
  nominal_kbps: number;
  usable: boolean;
  pool_bytes: number;
  supply_kbps: number;
  spent_kbps: number;
  dry_in_s: number | null;
  alarms: string[];
}

interface AlarmView {
  kind: string;
  about: string[];
  raised_by: string[];
}

interface Overview {
  name: string;
  simulated: boolean;
  totals: Totals;
  alarms: AlarmView[];
  nodes: NodeView[];
  links: LinkView[];
}

interface Route {
  from: number;
  to: number;
  grade: { priority: string; shielded: boolean };
  demand_kbps: number;
  stock_bytes: number;
  paths: [number[], number][];
}

interface Routes {
  count: number;
  busiest: Route[];
}

type Fault = "cut" | "eavesdrop" | "diverge" | { slow: number } | null;

/** A node's name, or a link's two. */
type Subject = string[];

interface Actions {
  /** Selects it and brings it into view. */
  reveal(subject: Subject): void;
  follow(route: Route): void;
  setFault(link: LinkView, fault: Fault, done: string): void;
}
