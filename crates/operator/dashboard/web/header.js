// The headline, and the counts beside it.

import { byId } from "./dom.js";
import * as format from "./format.js";

const MAX_WARNINGS = 2;

/** @param {string} text @param {string} tone @param {string} title */
function showVerdict(text, tone, title) {
  const verdict = byId("verdict");
  // A screen reader speaks it each time that it is set.
  if (verdict.textContent !== text) verdict.textContent = text;
  verdict.className = tone;
  document.title = `${title} · Keybraid`;
}

/** @param {Overview} overview @param {Cause[]} causes */
export function showHeader(overview, causes) {
  const { name, totals, links, warnings } = overview;
  const isPart = overview.nodes.some((node) => node.state === "elsewhere");
  const going = overview.going_without.headline;
  const flow = totals.issued_kbps > 0 ? "Keys are flowing" : "No requests";
  const alarms = causes.reduce((sum, cause) => sum + cause.alarms.length, 0);
  const warned = [
    ...warnings.slice(0, MAX_WARNINGS),
    ...(warnings.length > MAX_WARNINGS ? [`${warnings.length - MAX_WARNINGS} more, in \`status\``] : []),
    ...(alarms ? [format.count(alarms, "alarm")] : []),
  ].join(" · ");
  if (going.length) showVerdict(going.join(" · "), "bad", `Going without · ${name}`);
  else if (warnings.length) showVerdict(warned, "warn", `(${alarms + warnings.length}) ${name}`);
  else if (alarms) showVerdict(`${flow}, ${format.count(alarms, "alarm")}`, "warn", `(${alarms}) ${name}`);
  else showVerdict(`${flow}, no alarms${isPart ? " in this city" : ""}`, "good", name);

  byId("network").textContent = name;
  const nodes = overview.nodes.filter((node) => !["retired", "elsewhere"].includes(node.state));
  const serving = nodes.filter((node) => !format.isDown(node)).length;
  const working = links.filter((link) => !format.isBroken(link)).length;
  const health = [
    `${serving.toLocaleString("en")} of ${format.count(nodes.length, "node")} up`,
    `${working.toLocaleString("en")} of ${format.count(links.length, "link")} up`,
  ];
  // Demand is measured only for calls that get as far as asking for key.
  const refusals = format.refusedPerS(totals);
  const { groups } = overview.refused;
  const isShortage = groups.length && groups.every(({ reason }) => reason === "shortage");
  const asked = isShortage
    ? ` of the ${format.number(totals.demand_kbps)} that they ask for`
    : refusals
      ? `, and ${format.number(refusals)} refusals a second`
      : "";
  const given = `applications get ${format.kbps(totals.issued_kbps)}${asked}`;
  byId("counts").textContent = `${health.join(" · ")}\n${given}`;
}

/** @param {Error} error @param {Date | undefined} lastRead */
export function showFailure(error, lastRead) {
  showVerdict(error.message, "bad", "No readings");
  byId("counts").textContent = lastRead ? `No readings since ${lastRead.toLocaleTimeString()}` : "";
}
