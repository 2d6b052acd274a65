// Gathers alarms under their causes, since one fault raises many.

import * as format from "./format.js";

/** More alarms of one kind than this share a row. */
const MAX_APART = 3;
/** These follow from a lack of key. Signs of tampering are never put under another cause. */
const SHORTAGE_KINDS = ["shortage", "single-path", "no-key"];

/** @param {Trouble} alarm @param {string} name */
const involves = ({ about, raised_by }, name) =>
  about.includes(name) || raised_by.some((machine) => format.nodeOf(machine) === name);

/**
 * Of the nodes that have no link with key to spare, the one at an end of the most pairs that are short, if that is at
 * least a third of them.
 * @param {Trouble[]} alarms @param {LinkView[]} links
 */
function hub(alarms, links) {
  const pairs = alarms
    .filter(({ kind }) => kind === "shortage")
    .flatMap(({ about, raised_by }) => raised_by.map((machine) => [about[0], format.nodeOf(machine)]));
  const counts = new Map(pairs.flat().map((name) => [name, 0]));
  for (const name of pairs.flat()) counts.set(name, (counts.get(name) ?? 0) + 1);
  for (const { ends } of links.filter(({ usable, trend }) => usable && !trend))
    for (const name of ends) counts.delete(name);
  // Between the two ends of one pair, its failed links decide.
  const failed = alarms.filter(({ kind }) => kind === "no-key").flatMap(({ about }) => about);
  const failedAt = (/** @type {string} */ name) => failed.filter((end) => end === name).length;
  const [most] = [...counts].sort((a, b) => b[1] - a[1] || failedAt(b[0]) - failedAt(a[0]));
  return most && 3 * most[1] >= pairs.length ? most[0] : undefined;
}

/** @param {Overview} overview @returns {Cause[]} */
export function causes(overview) {
  let left = overview.troubles;
  /** @type {Cause[]} */
  const found = [];
  /** @param {string} kind @param {Subject} about @param {string} title @param {(alarm: Trouble) => boolean} holds */
  const gather = (kind, about, title, holds) => {
    const alarms = left.filter(holds);
    left = left.filter((alarm) => !holds(alarm));
    if (alarms.length) found.push({ key: JSON.stringify([kind, about]), kind, about, title, alarms });
  };

  const down = left.filter(({ kind }) => kind === "unreachable").map(({ about }) => about[0]);
  for (const names of down.length > MAX_APART ? [down] : down.map((name) => [name])) {
    const [dead, one] = [new Set(names), names.length === 1];
    const follows = ["unreachable", "peer-down", ...SHORTAGE_KINDS];
    gather(
      "unreachable",
      one ? names : [],
      one ? `${names[0]} is down` : `${format.count(names.length, "node")} are down`,
      ({ kind, about }) => follows.includes(kind) && about.some((name) => dead.has(name)),
    );
  }

  for (let name = hub(left, overview.links); name !== undefined; name = hub(left, overview.links)) {
    const at = name;
    const links = overview.links.filter(({ ends }) => ends.includes(at));
    const failed = links.filter(format.isBroken).length;
    const why = failed ? `: ${failed} of its ${format.count(links.length, "link")} failed` : "";
    const holds = (/** @type {Trouble} */ alarm) =>
      SHORTAGE_KINDS.includes(alarm.kind) && involves(alarm, at);
    gather("shortage", [at], `Shortage at ${at}${why}`, holds);
  }
  gather("shortage", [], "Shortage across the network", ({ kind }) => kind === "shortage");

  for (const kind of new Set(left.map((alarm) => alarm.kind))) {
    const same = left.filter((alarm) => alarm.kind === kind);
    const noun = same.every(({ about }) => about.length === 2) ? "link" : "node";
    if (same.length > MAX_APART)
      gather(kind, [], format.count(same.length, noun), (one) => one.kind === kind);
    else
      for (const alarm of same)
        gather(kind, alarm.about, format.subject(alarm.about), (one) => one === alarm);
  }
  return found;
}
