// The panels that say what is wrong: who goes without, the alarms' causes, and the pools that drain.

import { bar, button, byId, heading, hint, html, keyed, list, MAX_ROWS, show, span } from "./dom.js";
import * as format from "./format.js";

/** @param {string[]} parts Text and commands by turns. */
const withCommands = (parts) => parts.map((part, at) => (at % 2 ? html("code", "", part) : part));

/** @param {Overview} overview @param {Followed | null} followed @param {Actions} actions */
export function showUnserved({ going_without: { count, wants } }, followed, actions) {
  const rows = wants.slice(0, MAX_ROWS).map((want) => {
    const who = html("span", "", want.who, html("small", "", want.detail));
    if (!("node" in want) && want.from === followed?.from && want.to === followed.to)
      who.append(...want.others.map((pair) => html("small", "", pair)));
    const [key, choose] =
      "node" in want
        ? [want.who, () => actions.reveal([want.node])]
        : [
            [want.from, want.to, want.priority],
            () => actions.follow({ from: want.from, to: want.to, grade: { priority: want.priority } }),
          ];
    return keyed([key, want.why], button(choose, "", who, span(want.why, "bad")));
  });
  show(byId("unserved"), [heading("Going without", count), list("all", rows, "Nobody.")]);
}

/** @param {Overview} overview @param {Actions} actions */
export function showSlow({ slow }, actions) {
  const rows = slow.slice(0, MAX_ROWS).map(({ site, cause, at, what, step }, index) => {
    const row = button(() => actions.reveal([site]), "", span(site), span(cause, "warn"));
    row.title = `${what} ${step.replaceAll("`", "")}`;
    return keyed(
      [site, cause, at],
      html(
        "div",
        "cause",
        row,
        html("p", "advice", what),
        ...(index ? [] : [html("p", "hint", ...withCommands(step.split("`")))]),
      ),
    );
  });
  byId("slow").hidden = !slow.length;
  show(byId("slow"), [
    heading("Slow sites", String(new Set(slow.map(({ site }) => site)).size)),
    list("all", rows, ""),
  ]);
}

/** @param {Overview} overview @param {Cause[]} causes @param {string | undefined} opened @param {Actions} actions */
export function showAlarms(overview, causes, opened, actions) {
  const rows = causes.map((cause) => {
    const { key, kind, title, alarms } = cause;
    const isOpen = key === opened || causes.length === 1;
    const isNamed = ["unreachable", "shortage"].includes(kind);
    const cells = [span(title), span(isNamed ? format.count(alarms.length, "alarm") : kind, "bad")];
    const row = button(() => actions.open(cause), "", ...cells);
    row.ariaExpanded = String(isOpen);
    return keyed(key, html("div", "cause", row, ...(isOpen ? details(overview, cause, actions) : [])));
  });
  const count = causes.reduce((sum, cause) => sum + cause.alarms.length, 0);
  const total =
    count > causes.length ? `${count}, from ${format.count(causes.length, "cause")}` : String(count);
  show(byId("alarms"), [heading("Alarms", total), list("all", rows, "None.")]);
}

/** @param {Overview} overview @param {Cause} cause @param {Actions} actions */
function details(overview, { kind, alarms }, actions) {
  const parts = alarms.find((alarm) => alarm.kind === kind)?.advice ?? [];
  // The links that have failed come before what follows from them.
  const ordered = alarms.toSorted((a, b) => b.about.length - a.about.length);
  const rows = ordered.slice(0, MAX_ROWS).map(({ kind, about, raised_by }) => {
    const row = button(() => actions.reveal(about), "", span(format.subject(about)), span(kind, "muted"));
    if (raised_by.length) row.title = `Raised by ${raised_by.join(", ")}`;
    return keyed([kind, about], row);
  });
  return [
    html("p", "advice", ...withCommands(parts)),
    ...facts(overview, kind).slice(0, MAX_ROWS).map(hint),
    ...(rows.length > 1 ? [list("alarms", rows, "")] : []),
  ];
}

/** What the nodes add to an alarm of this kind. @param {Overview} overview @param {string} kind */
function facts(overview, kind) {
  const { nodes, expiring, full_quotas } = overview;
  switch (kind) {
    case "frozen-key":
      return [`${format.bytes(nodes.reduce((sum, node) => sum + node.frozen_bytes, 0))} of key is frozen.`];
    case "no-witnesses": {
      const silent = new Set(nodes.flatMap((node) => node.silent_witnesses));
      return [`Silent: ${format.names(overview, [...silent]).join(", ")}.`];
    }
    case "quota":
      return full_quotas.map(
        (pair) =>
          `${pair.slave} has not collected ${format.count(pair.uncollected_keys, "key")} from ${pair.master}.`,
      );
    case "certificate-expiring":
      return expiring;
    default:
      return [];
  }
}

/** @param {Overview} overview @param {Upgrade | null} upgrade @param {Actions} actions */
export function showDraining({ links, refused }, upgrade, actions) {
  const draining = links.filter(({ trend }) => trend);
  const dry = draining.filter(({ trend }) => trend === "dry").length;
  const rank = (/** @type {LinkView} */ link) => link.dry_in_s ?? Number.MAX_VALUE;
  // A failed link comes first, since many pools of a busy network are always near empty.
  const first = (/** @type {LinkView} */ link) =>
    2 * Number(format.isBroken(link)) + Number(link.ends.every((end) => upgrade?.link.includes(end)));
  draining.sort((a, b) => first(b) - first(a) || rank(a) - rank(b));
  const rows = draining.slice(0, MAX_ROWS).map((link) => {
    const gauge = link.dry_in_s ? [bar(link.dry_in_s / 300, format.urgency(link.dry_in_s))] : [];
    const left = span(format.dryIn(link), link.trend === "draining" ? "" : "bad");
    return keyed(
      link.ends,
      button(() => actions.reveal(link.ends), "", span(format.subject(link.ends)), ...gauge, left),
    );
  });
  const isShort = refused.groups.some(({ reason }) => reason === "shortage");
  show(byId("draining"), [
    heading("Time until dry", dry ? `${draining.length}, ${dry} dry` : String(draining.length)),
    ...(upgrade && draining.length ? [hint(advise(upgrade))] : []),
    list("all", rows, isShort ? "Which links are short is unknown." : "No pool is draining."),
  ]);
}

/** @param {Upgrade} upgrade */
function advise({ link, add_kbps, supply, is_close }) {
  const [now, then] = supply.map((share) => Math.floor(100 * share));
  const gain = `${format.kbps(add_kbps)} more takes supply from ${now}% of demand to ${then}%`;
  return is_close
    ? `No one link stands out, so the next reading may name another. On ${format.subject(link)}, ${gain}.`
    : `Upgrade ${format.subject(link)} first: ${gain}.`;
}
