# W610: a site with an empty disk tells its recovery node that a live key is gone

**Found by** a model testing the core.

**How it showed.** The site started on an empty disk while its recorder was paused. A retry at the recovery node got other keys, and the first was collected afterwards.

**Cause.** Two functions said whether a node would hold a key. The one for retries did not wait for the run's admission or its keepers.

**Fix.** Both use `Ledger::presence`, whose `Unknown` denies nothing.

**Test.** `a_site_that_is_back_on_an_empty_disk_disowns_no_key` in `crates/lab/sim/tests/scripted/recovery/estates.rs`.

**Cost.** Until `finalise` the site may run 0.3.0, so its word ends no token, and a retry for such a key that is finished gets 503.
