// The last two minutes of the network's totals.

import { byId, figures, heading, html, show, svg } from "./dom.js";
import * as format from "./format.js";

const SPAN_MS = 120_000;
/** A line is broken where the page was not looking for longer than this. */
const GAP_MS = 8000;

/** @typedef {[label: string, tone: string, value: (totals: Totals) => number | undefined]} Series */

/** @param {Totals} totals */
const shortage = (totals) => totals.refused_per_s.shortage ?? 0;

/** @param {keyof Waits} quantile @returns {Series[2]} */
const wait = (quantile) => (totals) => totals.enc_wait_ms?.[quantile];

/** @type {{title: string, unit: string, series: Series[]}[]} */
const CHARTS = [
  {
    title: "Keys",
    unit: "per second",
    series: [
      ["Issued", "good", (totals) => totals.issued_per_s],
      ["On a single path", "warn", (totals) => totals.single_path_per_s],
    ],
  },
  {
    title: "Supply and demand",
    unit: "kbit/s of link key",
    series: [
      ["Supplied", "good", (totals) => totals.supply_kbps],
      ["Spent", "blue", (totals) => totals.spent_kbps],
      ["Nominal", "muted", (totals) => totals.capacity_kbps],
    ],
  },
  {
    title: "Wait for a key",
    unit: "ms in enc_keys",
    series: [
      ["Median", "good", wait("p50")],
      ["p99", "blue", wait("p99")],
      ["p99.9", "path", wait("p999")],
    ],
  },
  {
    title: "Refusals",
    unit: "per second",
    series: [
      ["Shortage", "bad", shortage],
      ["Other reasons", "warn", (totals) => format.refusedPerS(totals) - shortage(totals)],
    ],
  },
];

/** @type {{at: number, totals: Totals}[]} */
let samples = [];

/** Starts from what the server has kept, so that a reload loses nothing. @param {[number, Totals][]} kept */
export function setSamples(kept) {
  samples = kept.map(([age, totals]) => ({ at: performance.now() - age, totals }));
}

/** @param {Totals} totals */
export function addSample(totals) {
  const now = performance.now();
  samples = [...samples.filter(({ at }) => now - at < SPAN_MS), { at: now, totals }];
  const cards = CHARTS.map(({ title, unit, series }) => {
    const top = roundUp(
      Math.max(1, ...samples.flatMap(({ totals }) => series.map(([, , of]) => of(totals) ?? 0))),
    );
    const latest = figures(
      series.map(([label, tone, of]) => {
        const value = of(totals);
        return [label, value === undefined ? "–" : format.number(value), value ? tone : "zero"];
      }),
    );
    const traces = series.map((one) => trace(one, now, top));
    const plot = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...traces);
    const axes = html(
      "footer",
      "",
      html("span", "", "Last 2 min"),
      html("span", "", `0 to ${top.toLocaleString("en")}`),
    );
    return html("section", "card chart", heading(title, unit), latest, plot, axes);
  });
  show(byId("charts"), cards);
}

/** @param {Series} series @param {number} now @param {number} top */
function trace([, tone, of], now, top) {
  /** @type {Point[][]} */
  const runs = [];
  let last = -Infinity;
  for (const { at, totals } of samples) {
    const value = of(totals);
    if (value === undefined) continue;
    if (at - last > GAP_MS) runs.push([]);
    runs.at(-1)?.push([100 - (100 * (now - at)) / SPAN_MS, 100 - (100 * value) / top]);
    last = at;
  }
  const lines = runs.map((run) => `M${run.join("L")}`);
  const areas = runs.map((run, index) => `${lines[index]}V100H${run[0][0]}Z`);
  const [area, line] = [
    svg("path", { class: "area", d: areas.join("") }),
    svg("path", { class: "trace", d: lines.join("") }),
  ];
  return svg("g", { class: samples.some(({ totals }) => of(totals)) ? tone : "zero" }, area, line);
}

/** The next round number with some room above `value`. @param {number} value */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * ([2, 3, 4, 5, 6, 8, 10].find((step) => step * unit > value * 1.05) ?? 15);
}
