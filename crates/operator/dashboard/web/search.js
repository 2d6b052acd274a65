// Finds nodes, links and applications by any part of their names.

import * as api from "./api.js";
import { button, byId, hint, html, keyed, list, show, span } from "./dom.js";
import * as format from "./format.js";

const MAX_FOUND = 5;

/** @param {() => Overview | undefined} latest @param {Actions} actions */
export function enableSearch(latest, actions) {
  const [box, results] = [byId("finder"), byId("found")];
  const input = /** @type {HTMLInputElement} */ (byId("search"));
  let searching = Promise.resolve();

  /** @param {string} name @param {string} what @param {Subject} subject @param {Application} [application] */
  function row(name, what, subject, application) {
    const choose = () => {
      input.focus();
      results.hidden = true;
      actions.reveal(subject, application);
    };
    return keyed([what, name], button(choose, "", span(name), span(what, "muted")));
  }

  async function search() {
    const [typed, overview] = [input.value, latest()];
    const text = typed.trim().toLowerCase();
    results.hidden = !text;
    if (!text) return;
    const found = await api.applications(text).catch(() => undefined);
    if (input.value !== typed) return;

    const words = text.split(/\s+[-–]\s+|\s+/);
    const has = (/** @type {string} */ name, /** @type {string} */ part) => name.toLowerCase().includes(part);
    const nodes = (overview?.nodes ?? []).filter(({ name, state }) => state !== "retired" && has(name, text));
    nodes.sort((a, b) => a.name.length - b.name.length);
    const links = (overview?.links ?? []).filter(({ ends }) =>
      words.every((word) => has(ends.join(" "), word)),
    );
    const rows = [
      ...nodes.slice(0, MAX_FOUND).map(({ name }) => row(name, "node", [name])),
      ...(found?.first ?? [])
        .slice(0, MAX_FOUND)
        .map((app) => row(app.name, `application at ${app.node}`, [app.node], app)),
      ...links.slice(0, MAX_FOUND).map(({ ends }) => row(format.subject(ends), "link", ends)),
    ];
    const isExact = (/** @type {HTMLElement} */ one) =>
      Number(one.firstChild?.textContent?.toLowerCase() === text);
    rows.sort((a, b) => isExact(b) - isExact(a));
    const more = nodes.length + links.length + (found?.count ?? 0) - rows.length;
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
