// The header and the side panels.

import { button, byId, figures, heading, html, show } from "./dom.js";
import * as format from "./format.js";

/** Longer lists show their most urgent rows, and their full count in the heading. */
const MAX_ROWS = 100;

/** @type {[label: string, fault: Fault, done: string][]} */
const FAULTS = [
  ["Cut", "cut", "It yields no key now, and its pool will drain."],
  ["Slow", { slow: 0.2 }, "It runs at a fifth of its rate now."],
  ["Eavesdrop", "eavesdrop", "Its error rate has soared."],
  ["Diverge", "diverge", "Its ends get different bits now."],
  ["Repair", null, "Its faults have ended."],
];

/** @param {string} text @param {string} [className] */
const span = (text, className = "") => html("span", className, text);
/** @param {string} text */
const hint = (text) => html("p", "hint", text);
/** @param {HTMLElement[]} rows @param {string} otherwise */
const list = (rows, otherwise) =>
  rows.length ? html("ul", "", ...rows.map((row) => html("li", "", row))) : hint(otherwise);
/** @param {string} name @param {string} state @param {string} tone */
const title = (name, state, tone) => html("h3", "", name, html("small", tone, state));
/** @param {Overview} overview @param {number[]} ids */
const names = (overview, ids) => ids.map((id) => overview.nodes[id]?.name ?? `#${id}`);
/** @param {Route} route */
const gradeOf = ({ grade }) => `${grade.priority}${grade.shielded ? ", shielded" : ""}`;
/** @param {number} seconds */
const urgency = (seconds) => (seconds < 15 ? "bad" : seconds < 60 ? "warn" : "muted");

/** @param {number} share @param {string} tone */
function bar(share, tone) {
  const fill = html("i", "");
  fill.style.width = `${Math.round(100 * Math.min(share, 1))}%`;
  return html("span", `bar ${tone}`, fill);
}

/** Alarms, and nodes that cannot raise any. @param {Overview} overview @returns {AlarmView[]} */
function troubles({ nodes, alarms }) {
  const ailing = nodes.filter(({ state }) => state === "unreachable" || state === "catching-up");
  return [...ailing.map((node) => ({ kind: node.state, about: [node.name], raised_by: [] })), ...alarms];
}

/** @param {string} text @param {string} tone */
export function showVerdict(text, tone) {
  show(byId("verdict"), [new Text(text)]);
  byId("verdict").className = tone;
}

/** @param {Overview} overview */
export function showHeader(overview) {
  const { name, totals, links } = overview;
  const nodes = overview.nodes.filter((node) => node.state !== "retired");
  const [refused, alarms] = [format.refusedPerS(totals), troubles(overview).length];
  const flow = totals.issued_per_s > 0 ? "Keys are flowing" : "No requests";
  if (refused > 0) showVerdict(`Refusing ${format.number(refused)} requests a second`, "bad");
  else
    showVerdict(`${flow}, ${alarms ? format.count(alarms, "alarm") : "no alarms"}`, alarms ? "warn" : "good");

  document.title = `${alarms ? `(${alarms}) ` : ""}${name} · Keybraid`;
  byId("network").textContent = name;
  const answering = nodes.filter((node) => node.state !== "unreachable").length;
  const working = links.filter((link) => !format.isBroken(link)).length;
  byId("counts").textContent = [
    `${answering.toLocaleString("en")} of ${format.count(nodes.length, "node")} up`,
    `${working.toLocaleString("en")} of ${format.count(links.length, "link")} healthy`,
    `applications use ${format.kbps(totals.demand_kbps)}`,
  ].join(" · ");
  show(
    byId("names"),
    nodes.map((node) => new Option(node.name, node.name)),
  );
}

/** @param {Overview} overview @param {Actions} actions */
export function showAlarms(overview, actions) {
  const all = troubles(overview);
  const rows = all.slice(0, MAX_ROWS).map(({ kind, about, raised_by }) => {
    const row = button(() => actions.reveal(about), "", span(format.subject(about)), span(kind, "bad"));
    if (raised_by.length) row.title = `Raised by ${raised_by.join(", ")}`;
    return row;
  });
  show(byId("alarms"), [heading("Alarms", String(all.length)), list(rows, "None.")]);
}

/** @param {Overview} overview @param {Actions} actions */
export function showDraining({ links }, actions) {
  const draining = links.flatMap(({ ends, dry_in_s }) =>
    dry_in_s === null ? [] : [{ ends, seconds: dry_in_s }],
  );
  draining.sort((a, b) => a.seconds - b.seconds);
  const rows = draining.slice(0, MAX_ROWS).map(({ ends, seconds }) => {
    const cells = [
      span(format.subject(ends)),
      bar(seconds / 300, urgency(seconds)),
      span(format.duration(seconds)),
    ];
    return button(() => actions.reveal(ends), "", ...cells);
  });
  show(byId("draining"), [
    heading("Time until dry", format.count(draining.length, "pool")),
    list(rows, "No pool is draining."),
  ]);
}

/** @param {Overview} overview @param {Subject} selected @param {Routes} routes @param {Actions} actions */
export function showSelection(overview, selected, routes, actions) {
  const link = overview.links.find(({ ends }) => format.isSame(ends, selected));
  const node = overview.nodes.find(({ name }) => format.isSame([name], selected));
  const details = link ? linkDetails(link, overview.simulated, actions) : node ? nodeDetails(node) : [];
  const rows = routes.busiest.map((route) => {
    const cells = [span(names(overview, [route.from, route.to]).join(" → ")), span(gradeOf(route), "muted")];
    return button(() => actions.follow(route), "", ...cells, span(format.kbps(route.demand_kbps)));
  });
  const caption = link ? "Pairs that cross it" : node ? "Pairs that start here" : "Busiest pairs";
  const advice = details.length ? [] : [hint("Click a node or a link on the map to inspect it.")];
  show(byId("selection"), [
    ...details,
    heading(caption, routes.count.toLocaleString("en")),
    list(rows, "None yet."),
    ...advice,
  ]);
}

/** @param {LinkView} link @param {boolean} simulated @param {Actions} actions */
function linkDetails(link, simulated, actions) {
  const state = link.alarms.join(", ") || (link.usable ? "up" : "down");
  const faults = FAULTS.map(([label, fault, done]) =>
    button(() => actions.setFault(link, fault, done), fault ? "" : "good", label),
  );
  return [
    heading("Link", format.kbps(link.nominal_kbps)),
    title(format.subject(link.ends), state, state === "up" ? "good" : "bad"),
    figures([
      ["Pool", format.bytes(link.pool_bytes)],
      ["Supplied", format.kbps(link.supply_kbps)],
      ["Spent", format.kbps(link.spent_kbps)],
      link.dry_in_s === null
        ? ["Dry in", "–"]
        : ["Dry in", format.duration(link.dry_in_s), urgency(link.dry_in_s)],
    ]),
    ...(simulated ? [html("div", "actions", ...faults)] : []),
  ];
}

/** @param {NodeView} node */
function nodeDetails(node) {
  return [
    heading("Node"),
    title(node.name, node.state, node.state === "ready" ? "good" : node.error ? "bad" : "warn"),
    node.error
      ? hint(node.error)
      : figures([
          ["Issued", `${format.number(node.issued_per_s)}/s`],
          ["Refused", `${format.number(node.refused_per_s)}/s`, node.refused_per_s ? "bad" : ""],
          ["Stock", format.bytes(node.stock_bytes)],
          ["Uncollected", node.uncollected_keys.toLocaleString("en")],
        ]),
  ];
}

/** @param {Overview} overview @param {Route | undefined} route */
export function showPair(overview, route) {
  if (!route) return show(byId("pair"), [heading("Paths"), hint("Choose a pair to follow its keys.")]);
  const total = route.paths.reduce((sum, [, bytes]) => sum + bytes, 0);
  const rows = route.paths.map(([path, bytes]) => {
    const share = bytes / total;
    return html(
      "div",
      "",
      span(format.path(names(overview, path))),
      bar(share, "path"),
      span(`${Math.round(100 * share)}%`),
    );
  });
  const lasts =
    route.demand_kbps > 0.001 && format.duration(format.secondsOf(route.stock_bytes, route.demand_kbps));
  show(byId("pair"), [
    heading("Paths of the latest keys", gradeOf(route)),
    title(
      names(overview, [route.from, route.to]).join(" → "),
      `${lasts || format.bytes(route.stock_bytes)} in stock`,
      "muted",
    ),
    list(rows, "Nothing has been relayed yet."),
  ]);
}
