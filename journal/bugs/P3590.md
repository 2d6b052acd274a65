# P3590: on slow disks, a rekey can be missed just after both of its sites hand over

**Found by** the fault search, on seed 10995207678485, one of 750 with slow disks.

**Promise.** The 200 ms, through a hand-over.

**Cause.** The slave's site hands over, so its links reopen. Their leaders report the reserve as the level, but the first grant from that takes three syncs. A booking that comes meanwhile is declined with a level of 0. The source believed that until the leader's next report, and the leader saw nothing new to report. So calls got `shortage` for 1.3 s after the links had key again.

**Fix.** A level of 0 from a link that has reopened in the last 0.6 s, and was reported to hold key, is believed for 100 ms.

**Cost.** A link that really is empty just after it reopens gets a few more bookings to decline.

**Tests.** `a_link_that_declines_just_after_it_has_reopened_is_soon_tried_again` in `crates/site/core/src/policy/router/tests.rs`, and `the_seed_of_p3590_passes` in `crates/lab/sim/tests/search.rs`. The seed fails without the fix.
