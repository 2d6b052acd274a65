# P3592: after many faults, a machine can answer a few milliseconds late

**Known issue.** In one simulated run with areas, moves and overlapping faults, a machine took 208 ms to answer a call. Two of 500 seeds with stalls took 211 and 218 ms, and a node with no standby once took 206 ([P3591](P3591.md)).

**Found by** the fault search, on seed 9895696050296, one of 750 with areas.

**Promise.** An answer within 200 ms.

**Cause.** Not traced. The seed passes on 0.5.0, and fails from `749389c6`. Any change of timing redraws a seed, so it may be older.

**Test.** `the_seeds_of_p3592_still_answer_late` in `crates/lab/sim/tests/search.rs`.
