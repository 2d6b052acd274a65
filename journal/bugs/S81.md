# S81: a flapping neighbour made a healthy site change roles

**Found by** a model that cut a relay off again and again: 3 to 7 hand-overs in 30 to 45 s.

**Cause.** The active machine gave way as soon as its standby reached one peer that it did not. After each cut, either machine's connection may come back first.

**Fix.** A peer counts for the standby only if it has answered that machine for 5 s since it last missed a roll call. One relay alone is given 3 s, since key can go round it. See [changes of role](../decisions/changes-of-role.md).

**Test.** `a_neighbour_that_flaps_changes_no_role`, and the two after it, in `crates/lab/sim/tests/scripted/bad_lines.rs`.
