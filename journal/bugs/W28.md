# W28: three kinds of trouble give no page

**Found by** a model testing the clients and connectors.

**How it showed.** With a real Prometheus, nothing fired for a divergence of 4 s between two scrapes, for a pair refused every 30 s at a site with a standby, or for a capped application in a shortage.

**Cause.** Alarms were exported only while raised. A machine with a partner forgot a refusal after 15 s. A client's retries met its cap, which replaced the pair's cause with one that does not page.

**Fix.** `keybraid_recent_alarm` keeps each for two minutes. A refused pair stayed listed for twice the longest time between its refusals, until [W47](W47.md) replaced that guess. `rate_limit` does not replace the cause of a pair that has not been served since.

**What failed.** The first fix took the latest gap, which a client's own retries made short. A model testing the fix found that.

**Test.** `a_divergence_that_ends_between_two_scrapes_pages` in `crates/keybraid/tests/timed/alerts.rs`, and two in `crates/site/node/src/refused.rs`.
