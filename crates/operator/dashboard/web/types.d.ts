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
  issued_kbps: number;
  issued_per_s: number;
  single_path_per_s: number;
  refused_per_s: Record<string, number>;
  enc_wait_ms: Waits | null;
  dec_wait_ms: Waits | null;
}

interface NodeView {
  name: string;
  at_km: Point;
  state: "ready" | "drained" | "overloaded" | "catching-up" | "unreachable" | "retired" | "elsewhere";
  city: number;
  error: string | null;
  issued_per_s: number;
  refused_per_s: number;
  wait_ms: Waits | null;
  stock_bytes: number;
  uncollected_keys: number;
  applications: number | null;
  frozen_bytes: number;
  silent_witnesses: number[];
  machines: { name: string; role: string | null; error: string | null }[];
  covered: boolean | null;
}

interface LinkView {
  ends: [string, string];
  nominal_kbps: number;
  usable: boolean;
  is_measured: boolean;
  pool_bytes: number;
  supply_kbps: number;
  spent_kbps: number;
  is_supply_unknown: boolean;
  trend: "dry" | "short" | "draining" | null;
  dry_in_s: number | null;
  frozen_bytes: number;
  alarms: string[];
}

interface Trouble {
  kind: string;
  about: string[];
  raised_by: string[];
  advice: string[];
}

type Want = { who: string; why: string; detail: string; others: string[] } & (
  | { node: string }
  | { from: number; to: number; priority: string }
);

interface RefusedGroup {
  priority: string;
  nodes: [number, number];
  reason: string;
  pairs: number;
  named: [string, string][];
  ago_s: number;
}

interface Application {
  name: string;
  node: string;
  priority?: string;
  shielded?: boolean;
}

interface Forecast {
  site: string;
  lasts_s: number | null;
  worst_link: string[] | null;
  after_loss_s: number | null;
  on_reserves_s: number | null;
}

interface Episode {
  master: string;
  slave: string;
  caller: string;
  from: string;
  until: string;
  calls: number;
  reason: string;
  links?: string[][];
}

interface Timeline {
  since: string;
  until: string;
  missing: { node: string; why: string }[];
  hours: { from: string; keys: number; refused: number }[];
  episodes: [count: number, latest: Episode[]];
  events: [
    count: number,
    latest: { from: string; until: string; node: string; kind: string; detail: string }[],
  ];
}

interface Overview {
  name: string;
  simulated: boolean;
  totals: Totals;
  going_without: { headline: string[]; count: string; wants: Want[] };
  warnings: string[];
  slow: { site: string; cause: string; at: string[]; what: string; step: string }[];
  forecasts: Forecast[];
  troubles: Trouble[];
  refused: { pairs: number; groups: RefusedGroup[] };
  expiring: string[];
  full_quotas: { master: string; slave: string; uncollected_keys: number }[];
  nodes: NodeView[];
  links: LinkView[];
}

interface Upgrade {
  link: [string, string];
  add_kbps: number;
  supply: [now: number, then: number];
  is_close: boolean;
}

interface Route {
  from: number;
  to: number;
  grade: { priority: string; shielded: boolean };
  demand_kbps: number;
  stock_bytes: number;
  paths: [number[], number][];
  hurt: string | null;
}

interface Routes {
  count: number;
  hurt: number;
  starting: number;
  ending: number;
  first: Route[];
}

type Fault = "cut" | "eavesdrop" | "diverge" | { slow: number } | null;

/** A node's name, or a link's two. */
type Subject = string[];

/** With the application that a search found there. */
interface Choice {
  subject: Subject;
  application?: Application;
}

interface Followed {
  from: number;
  to: number;
  grade: { priority: string; shielded?: boolean };
  paths?: Route["paths"];
  /** The master and the slave, if it is one pair of applications. */
  names?: string[];
}

/** Alarms that come from one fault. `about` is empty if they are about many places. */
interface Cause {
  key: string;
  kind: string;
  about: Subject;
  title: string;
  alarms: Trouble[];
}

interface Actions {
  /** Selects it and brings it into view. */
  reveal(subject: Subject, application?: Application): void;
  /** Shows its details, or hides them again. */
  open(cause: Cause): void;
  follow(pair: Followed | null): void;
  setFault(link: LinkView, fault: Fault, done: string, needless: string): void;
}
