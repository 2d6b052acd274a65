// Numbers and names as people read them.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** @param {number} value */
export function number(value) {
  if (value === 0 || value >= 9.95) return WHOLE.format(value);
  return value < 0.1 ? "<0.1" : value.toFixed(1);
}

/** @param {number} value */
export const bytes = (value) => (value < 1e6 ? `${number(value / 1e3)} kB` : `${number(value / 1e6)} MB`);

/** @param {number} value */
export const kbps = (value) => `${number(value)} kbit/s`;

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** @param {number} value @param {string} noun */
export const count = (value, noun) => `${WHOLE.format(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {Subject} names */
export const subject = (names) => names.join(" – ");

/** A long path shows its ends; the map has the rest. @param {string[]} names */
export const path = (names) =>
  (names.length > 10 ? [...names.slice(0, 3), `${names.length - 6} more`, ...names.slice(-3)] : names).join(
    " › ",
  );

/** How long so many bytes last at a rate. @param {number} size @param {number} rateKbps */
export const secondsOf = (size, rateKbps) => size / 125 / rateKbps;

/** @param {Subject} a @param {Subject} b */
export const isSame = (a, b) => a.length === b.length && a.every((name) => b.includes(name));

/** @param {LinkView} link */
export const isBroken = (link) => !link.usable || link.alarms.length > 0;

/** None of its machines serves, whether or not one answers. @param {NodeView} node */
export const isDown = ({ state }) => state === "unreachable" || state === "catching-up";

/** @param {Totals} totals */
export const refusedPerS = (totals) =>
  Object.values(totals.refused_per_s).reduce((sum, rate) => sum + rate, 0);

/** @param {string[]} names */
export const pair = (names) => names.join(" → ");

/** @param {Overview} overview @param {number[]} ids */
export const names = (overview, ids) => ids.map((id) => overview.nodes[id]?.name ?? `#${id}`);

/** @param {Route} route */
export const grade = ({ grade }) => `${grade.priority}${grade.shielded ? ", shielded" : ""}`;

/** @param {string} machine */
export const nodeOf = (machine) => machine.replace(/\.standby$/, "");

/** @param {number} seconds */
export const urgency = (seconds) => (seconds < 15 ? "bad" : seconds < 60 ? "warn" : "muted");

/** @param {LinkView} link */
export function dryIn({ dry_in_s, trend }) {
  return dry_in_s ? `about ${duration(Math.max(dry_in_s, 1))}` : (trend ?? "–");
}

/** @param {number | null} seconds */
export const lasts = (seconds) => (seconds === null ? "holds" : seconds ? duration(seconds) : "run out");

const PERIOD = new Intl.DateTimeFormat("en-GB", {
  day: "numeric",
  month: "short",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
});

/** In the browser's time zone. @param {number} from @param {number} until */
export const period = (from, until) => PERIOD.formatRange(from, until);
