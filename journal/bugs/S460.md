# S460: with slow syncs, a pair can be refused long after a fault

When every sync takes tens of milliseconds, a pair could go on being refused long after the last fault, mostly on poor lines. That showed in one in 200 of the search's seeds with slow disks.

**Found by** the fault search: `keybraid search --seed 10995116278115`. Of 3,500 seeds 16 failed so, and all 16 also with [overlapping commits](../decisions/overlapping-commits.md) turned off.

**Cause.** Nearly always the recorder is 150 ms away and a sync takes 50 ms or more, as [the last check](../reviews/last-check-seeds.md) shows. In that seed a round trip of 150 ms and a sync of 60 ms together exceed a call's deadline, and a pair that asks for 8,192 bits gets `overloaded`.
A false `quota` in 10995116280190 was [S1060](S1060.md), which is fixed. Seed 10995116280929 instead leaves a call unanswered for 0.2 s, which is [P560](P560.md).

**Fix.** The refused call's work serves its next try, as for [L1541](L1541.md).

**Tests.** `every_pair_is_served_in_the_end` in `crates/lab/sim/tests/scripted/slow_disks.rs` has the seed, and `a_pair_within_a_node_is_served_on_slow_disks_…` stages it.
