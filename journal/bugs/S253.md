# S253: a copy stopped a healthy node whose witnesses were far

**Found by** the fault search, in seed 8796113029141.

**Cause.** A peer gave the holder 150 ms for its first challenge, which was the round trip. One lost packet then made the copy the holder.

**Fix.** A peer that knows the round trip allows three, up to 600 ms.

**Test.** `a_holder_that_answers_from_far_away_keeps_its_node_against_a_copy` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
