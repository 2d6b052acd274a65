// The past, from the nodes' own records: each hour's keys, each episode of refusals, and alarms and outages.

import * as api from "./api.js";
import { byId, hint, html, keyed, list, show, span } from "./dom.js";
import * as format from "./format.js";

const HOUR_MS = 3_600_000;

const [range, filter] = ["range", "filter"].map((id) => /** @type {HTMLInputElement} */ (byId(id)));
/** Counts calls, so that a slow one cannot overwrite a later one. */
let calls = 0;

export async function refreshTimeline() {
  const turn = ++calls;
  const parts = await api
    .timeline(range.value, filter.value.trim().replace("->", "→"))
    .then(draw, () => [hint("The history cannot be read now.")]);
  if (turn === calls) show(byId("past"), parts);
}

range.onchange = refreshTimeline;
filter.oninput = refreshTimeline;

/** @param {Timeline} timeline */
function draw({ since, until, missing, hours, episodes, events }) {
  const [start, end] = [since, until].map(Date.parse);
  const place = (/** @type {number} */ time) =>
    100 * Math.min(Math.max((time - start) / (end - start), 0), 1);
  /** @param {number} from @param {number} to @param {string} tone */
  const mark = (from, to, tone) => {
    const element = html("i", tone);
    Object.assign(element.style, {
      left: `min(${place(from)}%, 100% - 3px)`,
      width: `${place(to) - place(from)}%`,
    });
    return element;
  };
  /** @param {string} what @param {string} detail @param {{from: string, until: string}} times @param {string} tone */
  const row = (what, detail, times, tone) => {
    const [from, to] = [times.from, times.until].map(Date.parse);
    const when = Object.assign(html("time", "muted", format.period(from, to)), {
      dateTime: times.from,
      title: `${times.from} to ${times.until}`,
    });
    const text = html("span", "", what, " ", span(detail, tone));
    return keyed(
      [what, times.from, tone],
      html("div", "row", text, when, html("span", "track", mark(from, to, tone))),
    );
  };

  const refusals = episodes[1].map((it) => {
    const links = it.links?.length ? `, at ${it.links.map(format.subject).join(", ")}` : "";
    const calls = format.count(it.calls, it.caller === "slave" ? "slave's call" : "call");
    return row(format.pair([it.master, it.slave]), `${calls} refused: ${it.reason}${links}`, it, "bad");
  });
  const others = events[1].map((it) =>
    it.kind === "role"
      ? row(it.node, "became active", { from: it.from, until: it.from }, "blue")
      : row(
          it.node,
          `${it.kind === "takeover" ? "took over:" : it.kind} ${it.detail}`,
          it,
          it.kind === "down" ? "bad" : "warn",
        ),
  );
  const most = Math.max(1, ...hours.map(({ keys }) => keys));
  const bars = hours.map(({ from, keys, refused }) => {
    const [begins, ends] = [0, HOUR_MS].map((later) => Date.parse(from) + later);
    const bar = mark(begins, ends, refused ? "warn" : "good");
    bar.style.height = `${Math.max((100 * keys) / most, 8)}%`;
    bar.title = `${format.period(begins, ends)}: ${format.count(keys, "key")}, ${format.count(refused, "refusal")}`;
    return bar;
  });
  const keys = hours.reduce((sum, hour) => sum + hour.keys, 0);
  const sums = `${format.count(keys, "key")} by the hour, ${format.count(episodes[0], "episode")} of refusals`;
  const left = episodes[0] + events[0] - refusals.length - others.length;
  const more = missing.length > 1 ? `, as are ${missing.length - 1} more` : "";
  const otherwise = filter.value.trim()
    ? "Nothing matches the filter."
    : "No refusal, alarm or outage is on record.";
  return [
    html(
      "div",
      "row hours",
      span(sums),
      span(format.period(start, end), "muted"),
      html("span", "track", ...bars),
    ),
    ...missing
      .slice(0, 1)
      .map(({ node, why }) => html("p", "hint warn", `The record of ${node} is incomplete${more}: ${why}`)),
    list("all", [...refusals, ...others], otherwise),
    ...(left
      ? [hint(`${format.count(left, "earlier row")} left out. Filter by name, or run keybraid report.`)]
      : []),
  ];
}
