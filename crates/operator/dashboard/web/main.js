// Holds what the user has chosen, and refreshes the page while it is visible.

import * as api from "./api.js";
import { addSample } from "./charts.js";
import { byId } from "./dom.js";
import * as format from "./format.js";
import { NetworkMap } from "./map.js";
import * as panels from "./panels.js";

const REFRESH_MS = 1000;
const NOTICE_MS = 6000;

/** @type {Overview | undefined} */
let overview;
/** @type {Subject} */
let selected = [];
/** @type {Route | undefined} */
let followed;
let noticeTimer = 0;
/** Counts renders, so that a slow one cannot overwrite a later one. */
let renders = 0;

const map = new NetworkMap(select);

/** @type {Actions} */
const actions = {
  reveal(subject) {
    map.reveal(idsOf(subject));
    select(subject);
  },
  follow(route) {
    followed = route;
    map.reveal([route.from, route.to, ...route.paths.flatMap(([path]) => path)]);
    render().catch(report);
  },
  setFault({ ends }, fault, done) {
    api.setFault(ends, fault).then(
      () => notify(`${format.subject(ends)}: ${done}`, ""),
      (error) => notify(error.message, "bad"),
    );
  },
};

/** @param {Subject} subject */
function idsOf(subject) {
  return subject
    .map((name) => overview?.nodes.findIndex((node) => node.name === name) ?? -1)
    .filter((id) => id >= 0);
}

/** @param {Subject} subject */
function select(subject) {
  selected = subject;
  render().catch(report);
}

/** @param {string} text @param {string} className */
function notify(text, className) {
  Object.assign(byId("notice"), { textContent: text, className, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = window.setTimeout(() => Object.assign(byId("notice"), { hidden: true }), NOTICE_MS);
}

/** @param {Error} error */
function report(error) {
  document.body.classList.add("stale");
  panels.showVerdict(error.message, "bad");
}

async function render() {
  const turn = ++renders;
  const [a, b] = idsOf(selected);
  const [routes, pair] = await Promise.all([
    api.routes(b !== undefined ? { a, b } : a !== undefined ? { from: a } : {}),
    followed && api.routes({ from: followed.from, to: followed.to }),
  ]);
  if (!overview || turn !== renders) return;
  const route = pair
    ? pair.busiest.find(({ grade }) => JSON.stringify(grade) === JSON.stringify(followed?.grade))
    : routes.busiest[0];
  followed ??= route;
  panels.showHeader(overview);
  panels.showAlarms(overview, actions);
  panels.showDraining(overview, actions);
  panels.showSelection(overview, selected, routes, actions);
  panels.showPair(overview, route);
  map.update(overview, selected, route);
  document.body.classList.remove("stale");
}

async function refresh() {
  overview = await api.overview();
  addSample(overview.totals);
  await render();
}

const search = /** @type {HTMLInputElement} */ (byId("search"));
search.oninput = () => idsOf([search.value]).length && actions.reveal([search.value]);

for (;;) {
  if (!document.hidden) await refresh().catch(report);
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
