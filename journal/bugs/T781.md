# T781: the fault search excuses too much

**Found by** a model reading the journal against the code.

**Fixed in part.** Seeds with slow disks gave takeovers no deadline. A pair that misses a rekey there must now finish another within half a second and 15 syncs. With no allowance for syncs, 3 of the first 400 seeds fail, with 5 syncs one, and with 10 none.

**What remains.** The excuses are `ForgottenByBoth` and `Stranded`. The first was used in 15 of 150 seeds, so the nodes must change before the judge can.

**Test.** `three_hundred_seeds_with_one_bad_machine_…` in `crates/lab/sim/tests/search.rs` expects them to be used.
