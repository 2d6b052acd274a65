# W571: a site that had run out of key was forecast to last 10 s

**Found by** a model watching Tidewater after five of a site's six links were cut.

**How it showed.** The site had refused calls for over a minute, and its forecast stayed at 10 s.

**Cause.** The forecast divides the key in hand by the deficit. A site that is short always holds some key, since more keeps coming.

**Fix.** Refusals overrule that estimate. A site has "run out", with times of 0 in JSON, if one of its pairs is refused for shortage, its supply falls behind, and it holds under a minute of its demand.
Of a pair's two ends, only the one with less time is named. A bulk pair's refusal does not count at a site with normal pairs, which are served for longer.
Sites that were cut off together even showed "holds" once they refused, since the links between them then counted as short. The regions that failed links alone make are now tried too.

**Tests.** `a_site_that_refuses_for_want_of_supply_has_run_out_…` in `crates/operator/dashboard/tests/overview.rs`, and "a shortage is foretold…" in the browser's `supply.test.js`.
