# P301: keys bound ahead drained the trunks that calls needed

**Found by** simulating a continent of 500 nodes. The hub's trunks ran dry after 18 s, with 1.25 times the key that was asked for.

**Cause.** Each far pair's next key was ordered as if its call were waiting, though it might lie idle for two minutes. Every stock that lacked one asked again five times a second.

**Fix.** Where a call could fetch its own key in time, idle key leaves the links 15 s. A stock that gets none asks less often as its last call recedes.

**Test.** `slow_pairs_get_keys_ahead_only_once_the_links_have_some_to_spare` in `crates/lab/sim/tests/scripted/areas.rs`.
