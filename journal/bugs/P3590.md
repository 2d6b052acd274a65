# P3590: on slow disks, a rekey can be missed just after both of its sites hand over

**Known issue.** With syncs of 60 ms, a rekey can be missed half a second after both of its sites have handed over at once.

**Found by** the fault search, on seed 10995207678485, one of 750 with slow disks.

**Promise.** The 200 ms, through a hand-over.

**Cause.** Not traced. The seed passes on 0.5.0 and `749389c6`, and fails from `93bc404b`. In between came [fewer round trips](../decisions/round-trips.md) and [earmarked keys](../decisions/earmarked-keys.md), which can cost a first burst one more commit. Any change of timing also redraws a seed, so it may be older.

**Test.** `a_seed_of_p3590_still_misses_a_rekey_after_hand_overs` in `crates/lab/sim/tests/search.rs`.
