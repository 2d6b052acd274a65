# P3863: one slow burst of 300 connections at a starved node is taken for a flood

**Found by** a model testing [P3600](P3600.md)'s fix. It was in no release, and brought [P1](P1.md) back.

**How it showed.** 300 to 380 connections arrived over 1 to 1.5 s at a node that shared its core with 16 or 32 busy loops. From 185 to 289 were turned away, where the build before served all in 4 to 6 s.

**Cause.** Callers had waited 0.65 s while others still came, which was the whole test for a flood.

**Fix.** That test applies only once over 400 have come with no gap of 0.25 s. The tester's script then turned nobody away in three bursts.

**Cost.** A small flood from nothing is known only after about 2 s, as it was before P3600 ([P3605](P3605.md)).

**Test.** `a_burst_that_takes_over_a_second_to_arrive_is_served_in_full_even_after_a_trickle` in `crates/site/https/src/turns.rs`, which fails without the count.
