// The headline, and the counts beside it.

import { reason } from "./advice.js";
import { byId } from "./dom.js";
import * as format from "./format.js";

/** @param {string} text @param {string} tone @param {string} title */
function showVerdict(text, tone, title) {
  const verdict = byId("verdict");
  // A screen reader speaks it each time that it is set.
  if (verdict.textContent !== text) verdict.textContent = text;
  verdict.className = tone;
  document.title = `${title} · Keybraid`;
}

/** Who is going without and why, if anyone is. @param {Overview} overview */
function wants({ nodes, refused, totals }) {
  const inService = nodes.filter(({ state }) => state !== "retired");
  if (inService.every(({ state }) => state === "unreachable")) return ["No node answers: nobody gets keys"];
  const wants = [];
  // A dead node cannot say whom it fails.
  const [site, ...others] = inService.filter(format.strands);
  if (others.length)
    wants.push(
      `${site.name} and ${format.count(others.length, "more site")} are down: their applications get no keys`,
    );
  else if (site) wants.push(`${site.name} is down: its applications get no keys`);

  const [first] = refused.groups;
  if (first) {
    const more = refused.pairs > 1 ? ` and ${format.count(refused.pairs - 1, "more pair")} are` : " is";
    const reasons = new Set(refused.groups.map((group) => reason(group.reason)));
    wants.push(`${format.pair(first.named[0])}${more} going without: ${[...reasons].join(", ")}`);
  } else if (format.refusedPerS(totals) > 0) {
    wants.push(`Refusing ${format.number(format.refusedPerS(totals))} requests a second`);
  }
  return wants;
}

/** @param {Overview} overview @param {Cause[]} causes */
export function showHeader(overview, causes) {
  const { name, totals, links } = overview;
  const going = wants(overview);
  const flow = totals.issued_kbps > 0 ? "Keys are flowing" : "No requests";
  const alarms = causes.reduce((sum, cause) => sum + cause.alarms.length, 0);
  if (going.length) showVerdict(going.join(" · "), "bad", `Going without · ${name}`);
  else if (alarms) showVerdict(`${flow}, ${format.count(alarms, "alarm")}`, "warn", `(${alarms}) ${name}`);
  else showVerdict(`${flow}, no alarms`, "good", name);

  byId("network").textContent = name;
  const nodes = overview.nodes.filter((node) => node.state !== "retired");
  const answering = nodes.filter((node) => node.state !== "unreachable").length;
  const working = links.filter((link) => !format.isBroken(link)).length;
  const health = [
    `${answering.toLocaleString("en")} of ${format.count(nodes.length, "node")} up`,
    `${working.toLocaleString("en")} of ${format.count(links.length, "link")} healthy`,
  ];
  byId("counts").textContent = `${health.join(" · ")}\napplications get ${format.kbps(totals.issued_kbps)}`;
}

/** @param {Error} error @param {Date | undefined} lastRead */
export function showFailure(error, lastRead) {
  showVerdict(error.message, "bad", "No readings");
  byId("counts").textContent = lastRead ? `No readings since ${lastRead.toLocaleTimeString()}` : "";
}
