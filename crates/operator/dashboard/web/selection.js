// The panels that show what the user has chosen: a node or a link with its pairs, and one pair's paths.

import { bar, button, byId, figures, heading, hint, html, keyed, list, show, span } from "./dom.js";
import * as format from "./format.js";

/** @type {[label: string, fault: Fault, done: string, needless: string][]} */
const FAULTS = [
  ["Cut", "cut", "It yields no key now, and its pool will drain.", "It is cut already."],
  ["Slow", { slow: 0.2 }, "It runs at a fifth of its rate now.", "It is slowed already."],
  ["Eavesdrop", "eavesdrop", "Its error rate has soared.", "It has an eavesdropper already."],
  ["Diverge", "diverge", "Its ends get different bits now.", "Its ends differ already."],
  ["Repair", null, "Its faults have ended.", "It had no fault to repair."],
];

/** @param {string} name @param {string} state @param {string} tone */
const title = (name, state, tone) => html("h3", "", name, html("small", tone, state));
/** @param {LinkView} link */
const stateOf = (link) =>
  link.alarms.join(", ") || (!link.usable ? "down" : link.is_supply_unknown ? "full, supply unknown" : "up");

/** @param {Overview} overview @param {Choice} choice @param {Routes} routes @param {Actions} actions */
export function showSelection(overview, { subject, application }, routes, actions) {
  const link = overview.links.find(({ ends }) => format.isSame(ends, subject));
  const node = overview.nodes.find(({ name }) => format.isSame([name], subject));
  const close = button(() => actions.reveal([]), "quiet", "Close");
  const rows = routes.first.map((route) => {
    const pair = html("span", "", format.pair(format.names(overview, [route.from, route.to])));
    if (format.grade(route) !== "normal") pair.append(" ", span(format.grade(route), "muted"));
    const state = route.hurt ? span(route.hurt, "bad") : span(format.kbps(route.demand_kbps));
    return keyed(
      [route.from, route.to, route.grade],
      button(() => actions.follow(route), "", pair, state),
    );
  });
  const count = `${routes.count.toLocaleString("en")}${routes.hurt ? `, ${routes.hurt.toLocaleString("en")} hurt` : ""}`;
  const pairs = list(["pairs", subject], rows, "None.");
  pairs.classList.add("pairs");

  if (link) {
    const details = linkDetails(link, overview.simulated, actions);
    show(byId("selection"), [
      heading("Link", close),
      ...details,
      heading("Pairs that cross it", count),
      pairs,
    ]);
  } else if (node) {
    const details = nodeDetails(node, application);
    const shares = hint(pairsAt(node, routes));
    show(byId("selection"), [
      heading("Node", close),
      ...details,
      ...overview.forecasts.filter(({ site }) => site === node.name).map(outlook),
      heading("Pairs", count),
      shares,
      pairs,
      ...linksAt(overview, node, actions),
    ]);
  } else {
    const advice = hint("Choose a node or a link on the map, or search for one.");
    show(byId("selection"), [heading(routes.hurt ? "Pairs" : "Busiest pairs", count), pairs, advice]);
  }
}

/** @param {Forecast} forecast */
function outlook({ lasts_s, worst_link, after_loss_s }) {
  if (lasts_s === 0) return html("p", "advice", "Its key has run out.");
  const now = lasts_s === null ? "Its supply keeps up." : `Its key lasts about ${format.duration(lasts_s)}.`;
  const then =
    after_loss_s === null ? "it still would" : `its key would last about ${format.duration(after_loss_s)}`;
  return html("p", "advice", now, worst_link ? ` With ${format.subject(worst_link)} cut, ${then}.` : "");
}

/** @param {NodeView} node @param {Routes} routes */
function pairsAt(node, { count, starting, ending }) {
  const rest = `${ending} end here, ${count - starting - ending} pass through`;
  if (node.state !== "unreachable" || node.applications === 0) return `${starting} start here, ${rest}`;
  return starting ? `${starting} started here, ${rest}` : `${rest}. It cannot say which start here.`;
}

/** @param {LinkView} link @param {boolean} simulated @param {Actions} actions */
function linkDetails(link, simulated, actions) {
  const faults = FAULTS.map(([label, fault, done, needless]) =>
    button(() => actions.setFault(link, fault, done, needless), fault ? "" : "good", label),
  );
  return [
    title(format.subject(link.ends), stateOf(link), format.isBroken(link) ? "bad" : "good"),
    link.is_measured
      ? figures([
          ["Pool", format.bytes(link.pool_bytes)],
          ["Frozen", format.bytes(link.frozen_bytes), link.frozen_bytes ? "warn" : ""],
          ["Dry in", format.dryIn(link), link.dry_in_s === null ? "" : format.urgency(link.dry_in_s)],
          ["Nominal", format.kbps(link.nominal_kbps)],
          ["Supplied", format.kbps(link.supply_kbps)],
          ["Spent", format.kbps(link.spent_kbps)],
        ])
      : hint("Neither end reports on it, so its pool is unknown."),
    ...(simulated ? [keyed("faults", html("div", "actions", ...faults))] : []),
  ];
}

/** @param {Overview} overview @param {NodeView} node @param {Actions} actions */
function linksAt(overview, node, actions) {
  const links = overview.links
    .filter(({ ends }) => ends.includes(node.name))
    .map((link) => {
      const cells = [
        span(format.subject(link.ends)),
        span(stateOf(link), format.isBroken(link) ? "bad" : "muted"),
      ];
      return keyed(
        link.ends,
        button(() => actions.reveal(link.ends), "", ...cells),
      );
    });
  return [heading("Links", String(links.length)), list(["links", node.name], links, "None.")];
}

/** @param {Application} app @param {NodeView} node */
function whereIs(app, node) {
  if (app.node === node.name)
    return `${app.name} is enrolled here, with ${app.priority ?? "normal"} priority.`;
  return app.node ? `${app.name} has moved to ${app.node}.` : `${app.name} is no longer enrolled.`;
}

/** @param {NodeView} node @param {Application | undefined} app */
function nodeDetails(node, app) {
  return [
    title(node.name, node.state, node.state === "ready" ? "good" : node.error ? "bad" : "warn"),
    ...(app ? [html("p", "advice", whereIs(app, node))] : []),
    node.error
      ? hint(node.error)
      : figures([
          ["Issued", `${format.number(node.issued_per_s)}/s`],
          ["Refused", `${format.number(node.refused_per_s)}/s`, node.refused_per_s ? "bad" : ""],
          ["Median wait", node.wait_ms ? `${format.number(node.wait_ms.p50)} ms` : "–"],
          ["99% within", node.wait_ms ? `${format.number(node.wait_ms.p99)} ms` : "–"],
          ["Uncollected", node.uncollected_keys.toLocaleString("en")],
          ["Applications", node.applications?.toLocaleString("en") ?? "–"],
          ["Stock", format.bytes(node.stock_bytes)],
          ["Frozen", format.bytes(node.frozen_bytes), node.frozen_bytes ? "warn" : ""],
        ]),
    ...(node.covered === null ? [] : machines(node)),
  ];
}

/** @param {NodeView} node */
function machines({ machines, covered }) {
  const rows = machines.map(({ name, role, error }) => {
    const tone = role === "active" ? "good" : role === "standby" ? "blue" : role ? "warn" : "bad";
    const row = html("div", "", span(name), span(role ?? "unreachable", tone));
    if (error) row.title = error;
    return keyed(name, row);
  });
  const cover = covered ? span("covered", "good") : span("cover lost", "warn");
  return [heading("Machines", cover), list("machines", rows, "")];
}

/** @param {Overview} overview @param {Followed | null} followed @param {Route | undefined} route @param {Actions} actions */
export function showPair(overview, followed, route, actions) {
  if (!followed) return show(byId("pair"), [heading("Paths"), hint("Choose a pair to follow its keys.")]);
  const paths = route?.paths ?? [];
  const total = paths.reduce((sum, [, bytes]) => sum + bytes, 0);
  const rows = paths.map(([path, bytes]) => {
    const cells = [bar(bytes / total, "path"), span(`${Math.round((100 * bytes) / total)}%`)];
    return keyed(path, html("div", "", span(format.path(format.names(overview, path))), ...cells));
  });
  const [state, tone] = !route ? ["", ""] : route.hurt ? [route.hurt, "bad"] : [stockOf(route), "muted"];
  show(byId("pair"), [
    heading(
      "Latest paths",
      button(() => actions.follow(null), "quiet", "Unfollow"),
    ),
    title(format.pair(format.names(overview, [followed.from, followed.to])), state, tone),
    list("paths", rows, "Nothing has been relayed yet."),
  ]);
}

/** @param {Route} route */
function stockOf(route) {
  const lasts =
    route.demand_kbps > 0.001 && format.duration(format.secondsOf(route.stock_bytes, route.demand_kbps));
  return `${format.grade(route)}, ${lasts || format.bytes(route.stock_bytes)} in stock`;
}
