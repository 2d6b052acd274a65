# W2855: W2500's falling ID also comes with far keepers, and with `evacuate --back`

**Found by** a model testing the core.

**The cause is W2500's.** These scripts check that its fix covers both ways.

**Promise broken.** IDS2, IDS3 and B5.

**Takes** one slow sync, and two quick moves. Nothing is killed.

**Steps.**

1. Alice and Anna are at `west`, whose witnesses are near and whose two keepers are 120 ms away. One 85 ms sync at the keepers gets her call refused as `overloaded`. Move her to `east`, where she gets a key. Move her back, and she asks again.
2. Or, with W2500's far recorder, use `evacuate west --to north` and `evacuate west --back` for the two moves.

**Expected** a higher ID. **Got** a lower one: `19d0864d-dd80-…` after `19d0864d-f000-…`. Every command exits with 0. With near witnesses, both moves and both calls took 0.4 s of the 3 s that a reply is kept.

**How often.** Each way 2 of 2. With no slow sync each held in 1 of 1.

**Cause,** by reading. `Overdue::watch` (`crates/site/core/src/service/overdue.rs`) also keeps a reply that `awaits_far_keeper`, and `resume` gives it out before `admit` checks `Moves::floor`.

**Fix.** [W2500](W2500.md)'s.

**Test.** `nor_is_one_that_waited_for_far_keepers`, in `crates/lab/sim/tests/scripted/moves/kept.rs`.
