// Holds what the user has chosen, and refreshes the page while it is visible.

import * as api from "./api.js";
import { causes } from "./causes.js";
import { addSample, setSamples } from "./charts.js";
import { openCity, showCities } from "./cities.js";
import { byId } from "./dom.js";
import { showForecasts } from "./forecasts.js";
import * as format from "./format.js";
import { showFailure, showHeader } from "./header.js";
import { NetworkMap } from "./map.js";
import { enableSearch } from "./search.js";
import { showPair, showSelection } from "./selection.js";
import { refreshTimeline } from "./timeline.js";
import { showAlarms, showDraining, showSlow, showUnserved } from "./troubles.js";

const REFRESH_MS = 1000;
const TIMELINE_MS = 5000;
const NOTICE_MS = 6000;

/** @type {Overview | undefined} */
let overview;
/** @type {Date | undefined} */
let lastRead;
/** @type {Choice} */
let choice = { subject: [] };
/** The first pair in the list, until the user follows another or none. @type {Followed | null | undefined} */
let followed;
/** The key of the cause whose details show. @type {string | undefined} */
let opened;
/** @type {Upgrade | null} */
let upgrade = null;
let noticeTimer = 0;
/** Counts renders, so that a slow one cannot overwrite a later one. */
let renders = 0;

const map = new NetworkMap(select);

/** @type {Actions} */
const actions = {
  reveal(subject, application) {
    map.reveal(idsOf(subject));
    select(subject, application);
  },
  open({ key, about }) {
    opened = opened === key ? undefined : key;
    actions.reveal(about);
  },
  follow(pair) {
    if (pair && overview?.nodes[pair.from].state === "elsewhere") return openCity(pair.from);
    followed = pair;
    if (pair) map.reveal([pair.from, pair.to, ...(pair.paths ?? []).flatMap(([path]) => path)]);
    render().catch(report);
  },
  setFault({ ends }, fault, done, needless) {
    api.setFault(ends, fault).then(
      (changed) => notify(`${format.subject(ends)}: ${changed ? done : needless}`, changed ? "" : "warn"),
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

/** @param {Subject} subject @param {Application} [application] */
function select(subject, application) {
  const ids = idsOf(subject);
  if (ids.length && ids.every((id) => overview?.nodes[id].state === "elsewhere")) return openCity(ids[0]);
  choice = { subject, application };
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
  // What is on its way is from before the failure.
  renders++;
  showFailure(error, lastRead);
}

async function render() {
  const turn = ++renders;
  const [a, b] = idsOf(choice.subject);
  const { subject, application: chosen } = choice;
  const [routes, pair, found] = await Promise.all([
    api.routes(b !== undefined ? { a, b } : a !== undefined ? { node: a } : {}),
    followed && api.routes({ from: followed.from, to: followed.to }),
    chosen && api.applications(chosen.name),
  ]);
  if (!overview || turn !== renders) return;
  const route = pair ? pair.first.find(isFollowed) : followed === undefined ? routes.first[0] : undefined;
  if (followed === undefined) followed = route;
  if (route && followed?.names) route.hurt = hurtOf(overview, route, followed.names);
  const gathered = causes(overview);
  showHeader(overview, gathered);
  showCities(overview);
  showUnserved(overview, followed ?? null, actions);
  showAlarms(overview, gathered, opened, actions);
  showSlow(overview, actions);
  showDraining(overview, upgrade, actions);
  showForecasts(overview, actions);
  const application =
    chosen && (found?.first.find(({ name }) => name === chosen.name) ?? { ...chosen, node: "" });
  showSelection(overview, { subject, application }, routes, actions);
  showPair(overview, followed ?? null, route, actions);
  map.update(overview, choice.subject, route);
  document.body.classList.remove("stale");
}

/**
 * A route is hurt if any of its pairs is. This is the word for one of them.
 * @param {Overview} overview @param {Route} route @param {string[]} names
 */
function hurtOf({ nodes, refused, going_without }, { from, to, hurt }, names) {
  if ([from, to].some((id) => format.isDown(nodes[id]))) return hurt;
  // There is one of these for each group, in the same order.
  const wants = going_without.wants.filter((want) => !("node" in want));
  const own = refused.groups.findIndex(({ named }) =>
    named.some(([a, b]) => a === names[0] && b === names[1]),
  );
  if (own >= 0) return wants[own].why;
  const alike = refused.groups.filter((group) => group.nodes[0] === from && group.nodes[1] === to);
  return alike.some(({ pairs, named }) => pairs > named.length) ? "unknown" : null;
}

/** @param {Route} route */
function isFollowed({ grade }) {
  const { priority, shielded = grade.shielded } = followed?.grade ?? {};
  return grade.priority === priority && grade.shielded === shielded;
}

async function refresh() {
  if (!overview) setSamples(await api.samples());
  overview = await api.overview();
  lastRead = new Date();
  addSample(overview.totals);
  await render();
}

/** A plan is dear, so it is asked for only while key is short or soon will be. */
async function refreshUpgrade() {
  const isShort =
    overview?.forecasts.some(({ lasts_s }) => lasts_s !== null) ||
    overview?.links.some(({ trend }) => trend === "short");
  upgrade = isShort ? await api.upgrade().catch(() => null) : null;
}

enableSearch(() => overview, actions);
document.addEventListener("keydown", ({ key }) => {
  if (key !== "Escape") return;
  followed = null;
  select([]);
});

/** @param {() => Promise<void>} step @param {number} pause */
async function repeat(step, pause) {
  for (;;) {
    if (!document.hidden) await step().catch(report);
    await new Promise((resume) => setTimeout(resume, pause));
  }
}

repeat(refresh, REFRESH_MS);
repeat(refreshTimeline, TIMELINE_MS);
repeat(refreshUpgrade, TIMELINE_MS);
