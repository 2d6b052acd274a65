# W2762: after a blackout, links that are filling each raise tickets that they "will be dry within 5 minutes"

**Found by** a model doing a settlement house's work.

**Promise.** TRL33 in spirit: one cause gives one alert. And the alert's own words are false.

**Takes.** One ordinary fault: every node restarts.

**Steps.** Let four links build a reserve, with Prometheus on the shipped rules. Kill and start all nodes. Nobody asks for a key.

**Expected.** The one ticket for `frozen-key`.

**Got.** A minute later, six `KeybraidLinkRunsDry` tickets also fire, while the reserves rise at the links' full rate. A network of 12 links got 18, for about 50 s, beside the one ticket that said what to do. Their runbook line leads to `shortage`.

**How often.** 3 of 3, and once by hand. The control, with no blackout, passes.

**Cause, traced in the rule.** Frozen key leaves `keybraid_link_reserve_bytes`, so that gauge steps down. The rule in `examples/prometheus/alerts.yml` fits a line through 150 s, and reads the step as a drain for longer than its `for: 1m`.

**Fix.** The rule also requires that the gauge is lower than it was 45 s ago. One step down meets that for less than the rule's minute, whatever caused it.

**Cost.** The ticket ends 45 s after a link has run dry, and the rule needs a scrape at least every 45 s.

**Test.** "A reserve is frozen, and fills again", in `examples/prometheus/alerts.test.yml`.
