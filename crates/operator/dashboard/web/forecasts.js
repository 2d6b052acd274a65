// How long each site's key would last: now, after its worst link's loss, and with no supply at all.

import { button, byId, heading, html, keyed, list, MAX_ROWS, show, span } from "./dom.js";
import * as format from "./format.js";

/** @param {Overview} overview @param {Actions} actions */
export function showForecasts(overview, actions) {
  const rows = overview.forecasts
    .slice(0, MAX_ROWS)
    .map(({ site, lasts_s, worst_link, after_loss_s, on_reserves_s }) => {
      const now = span(format.lasts(lasts_s), lasts_s === null ? "good" : lasts_s < 60 ? "bad" : "warn");
      const later = [after_loss_s, on_reserves_s].map((time) =>
        span(format.lasts(time), time === null ? "muted" : ""),
      );
      const row = button(() => actions.reveal([site]), "", span(site), now, ...later);
      if (worst_link) row.title = `Its worst link to lose is ${format.subject(worst_link)}`;
      return keyed(site, row);
    });
  const columns = ["Site", "Now", "Worst link cut", "All links cut"].map((name) => span(name));
  show(byId("forecasts"), [
    heading("How long key lasts"),
    ...(rows.length ? [html("div", "columns", ...columns)] : []),
    list("all", rows, "No site is asking another for keys."),
  ]);
}
