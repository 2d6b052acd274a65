# S58: with a slowish standby, SIGTERM stopped the site

**Found by** a model testing the fix of [P29](P29.md), which caused it.

**How it showed.** The standby synced in 75 to 85 ms. The active machine exited on SIGTERM without handing over, and the standby refused every call. So it did after a crash, for 10 s after a second of such syncs.

**Cause.** The active machine went on alone for 10 s whenever its partner's disk was slow for three commits, even within the limit of 90 ms. The 100 ms that a stop takes were too few to get in step again.

**Fix.** That rule is gone. A longer stop and a shorter wait would still have left such a site with no cover against a crash. The rule also struck machines that share a slow disk.

**Cost.** P29 is open again.

**Tests.** `a_stopping_machine_hands_over_to_a_standby_whose_syncs_…`, `a_standby_takes_over_just_after_a_hiccup_of_its_disk` and `sites_keep_their_cover_while_all_disks_are_slow_together` in `crates/lab/sim/tests/scripted/standbys.rs`.
