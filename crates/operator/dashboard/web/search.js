// Finds nodes, machines, links, pairs of sites and applications by any part of their names.

import * as api from "./api.js";
import { button, byId, hint, html, keyed, list, show, span } from "./dom.js";
import * as format from "./format.js";

const MAX_FOUND = 5;

/** @param {string} name @param {string} part */
const has = (name, part) => name.toLowerCase().includes(part);

/** The pairs, either way round, between the two nodes that these words name best. @param {Overview} overview @param {string[]} words */
async function pairsNamed({ nodes }, words) {
  const best = (/** @type {string[]} */ part) => {
    const named = nodes.filter(({ name }) => has(name, part.join(" ")));
    return nodes.indexOf(named.sort((a, b) => a.name.length - b.name.length)[0]);
  };
  // A name may hold spaces, so try each place at which the second could start.
  const splits = words.slice(1).map((_, at) => [best(words.slice(0, at + 1)), best(words.slice(at + 1))]);
  const [a, b] = splits.find(([a, b]) => a >= 0 && b >= 0 && a !== b) ?? [];
  if (a === undefined) return [];
  const both = await Promise.all([api.routes({ from: a, to: b }), api.routes({ from: b, to: a })]);
  return both.flatMap(({ first }) => first);
}

/** The pair that `master → slave` names, if both are enrolled. @param {Overview} overview @param {string} text */
async function applicationsNamed({ nodes }, text) {
  const names = text.split(/\s*(?:->|→)\s*/);
  if (names.length !== 2) return [];
  const [master, slave] = await Promise.all(
    names.map(async (part) =>
      (await api.applications(part))?.first.find(({ name }) => name.toLowerCase() === part),
    ),
  );
  if (!master || !slave) return [];
  const [from, to] = [master, slave].map(({ node }) => nodes.findIndex(({ name }) => name === node));
  const grade = {
    priority: master.priority ?? "normal",
    shielded: Boolean(master.shielded || slave.shielded),
  };
  const followed = { from, to, grade, names: [master.name, slave.name] };
  return [{ name: format.pair(followed.names), followed }];
}

/** @param {() => Overview | undefined} latest @param {Actions} actions */
export function enableSearch(latest, actions) {
  const [box, results] = [byId("finder"), byId("found")];
  const input = /** @type {HTMLInputElement} */ (byId("search"));
  let searching = Promise.resolve();

  /** @param {string} name @param {string} what @param {() => void} act */
  function row(name, what, act) {
    const choose = () => {
      input.focus();
      results.hidden = true;
      act();
    };
    return keyed([what, name], button(choose, "", span(name), span(what, "muted")));
  }

  async function search() {
    const [typed, overview] = [input.value, latest()];
    const text = typed.trim().toLowerCase();
    results.hidden = !text;
    if (!text) return;
    const words = text.split(/\s*(?:->|→)\s*|\s+[-–]\s+|\s+/);
    const [found, pairs, named] = await Promise.all([
      api.applications(text).catch(() => undefined),
      overview ? pairsNamed(overview, words).catch(() => []) : [],
      overview ? applicationsNamed(overview, text).catch(() => []) : [],
    ]);
    if (input.value !== typed || !overview) return;

    const machines = overview.nodes
      .filter(({ state }) => state !== "retired")
      .flatMap((node) =>
        [node.name, ...node.machines.slice(1).map(({ name }) => name)].map((name) => ({ name, node })),
      )
      .filter(({ name }) => has(name, text))
      .sort((a, b) => a.name.length - b.name.length);
    const links = overview.links.filter(({ ends }) => words.every((word) => has(ends.join(" "), word)));
    const rows = [
      ...machines
        .slice(0, MAX_FOUND)
        .map(({ name, node }) =>
          row(name, name === node.name ? "node" : "machine", () => actions.reveal([node.name])),
        ),
      ...(found?.first ?? [])
        .slice(0, MAX_FOUND)
        .map((app) => row(app.name, `application at ${app.node}`, () => actions.reveal([app.node], app))),
      ...links
        .slice(0, MAX_FOUND)
        .map(({ ends }) => row(format.subject(ends), "link", () => actions.reveal(ends))),
      ...named.map(({ name, followed }) => row(name, "pair", () => actions.follow(followed))),
      ...pairs.map((route) => {
        const name = format.pair(format.names(overview, [route.from, route.to]));
        return row(name, `pair, ${format.grade(route)}`, () => actions.follow(route));
      }),
    ];
    const isExact = (/** @type {HTMLElement} */ one) =>
      Number(one.firstChild?.textContent?.toLowerCase() === text);
    rows.sort((a, b) => isExact(b) - isExact(a));
    const more =
      machines.length + links.length + pairs.length + named.length + (found?.count ?? 0) - rows.length;
    const unknown =
      found === null ? "This dashboard is not given their names." : "The server does not answer.";
    show(results, [
      list(typed, rows, `Nothing matches “${typed.trim()}”.`),
      ...(more ? [hint(`${more.toLocaleString("en")} more match.`)] : []),
      ...(found ? [] : [html("p", "hint warn", `Applications were not searched. ${unknown}`)]),
    ]);
  }

  input.oninput = () => {
    searching = search();
  };
  box.onkeydown = async (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step) {
      event.preventDefault();
      results.hidden = !input.value.trim();
      const stops = [input, ...results.querySelectorAll("button")];
      stops[stops.indexOf(/** @type {HTMLButtonElement} */ (event.target)) + step]?.focus();
    } else if (event.key === "Enter" && event.target === input && input.value.trim()) {
      await searching;
      results.querySelector("button")?.click();
    } else if (event.key === "Escape") {
      event.stopPropagation();
      input.focus();
      results.hidden = true;
    }
  };
  for (const kind of ["pointerdown", "focusin"]) {
    document.addEventListener(kind, ({ target }) => {
      if (target instanceof Node && !box.contains(target)) results.hidden = true;
    });
  }
}
