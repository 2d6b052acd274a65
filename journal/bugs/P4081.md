# P4081: a link lifts its ration in the middle of a shortage

**Found by** the test of a local shortage, whose worst pair of sites fell to 79% of its fair share with `17320b8a`. A model traced it in the simulator.

**Cause.** For [P2791](P2791.md), a link forgets its ration once its bookings show that refusals have eased. They also show that for a second whenever prices swing the load to another link, which in this shortage was every 4 to 15 s. The link forgot over 2 s, so the ration had doubled before the load came back. A ration limits what a stock has had in 10 s, so each greedy stock could then take 10 s of it at once. The link fell from 2.8 s of key to under 1, and refused modest stocks too for the next 2 s.

**Fix.** A link forgets its ration over those same 10 s, so `eased_s` is gone. `eased_part` is 0.7 again, since lowering it had only redrawn the seed. [The decision](../decisions/refusing-while-there-is-key.md#two-regressions) has the figures.

**Cost.** None was seen after a rush. The swings still lift a ration a little.

**Test.** `a_local_shortage_is_shared_fairly_and_ends_with_its_repair`, in `crates/lab/sim/tests/scenarios/scarcity.rs`, failed with `17320b8a`. `a_ration_outlasts_a_short_lull_in_refusals_but_not_a_long_one`, in `crates/site/core/src/policy/strain/tests.rs`, does not depend on a seed, and was not run without the fix.
