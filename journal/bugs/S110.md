# S110: two copies of a machine took turns for ever if their witnesses were far off

**Found by** the fault search on poor lines, in seeds 8796113024434, 8796113025174 and 8796113026302.

**Cause.** A holder had 150 ms to answer a challenge. Over a longer round trip each copy was dropped for the other before its answer came, so neither was told to stop.

**Fix.** It has twice as long as the last challenge took to answer, up to 600 ms. Each new rival also gets a new challenge.

**Limit.** The first challenge still has 150 ms, so over such lines the newer process may be the one that keeps the node. The search reports that in seed 8796113026302.

**Test.** `one_of_two_copies_stops_although_their_witnesses_are_far_off` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
