# W2896: after the takeover that it had advised, the dashboard said to find who had restored the disk

**Found by** a model trying the dashboard in a browser.

**Cause.** A machine that is forced to take over while it is behind has an old disk, so `rolled-back` is rightly raised. Its advice knew only of restores and replacements.

**Fix.** The advice names a forced takeover too. The alarm stays, since that site has discarded its reserves.

**Test.** `the_alarm_that_follows_an_advised_takeover_names_that_as_a_cause`, in `crates/operator/dashboard/src/advice.rs`.
