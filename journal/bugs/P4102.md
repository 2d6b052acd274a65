# P4102: after a trickle of connections, a starved node takes one slow burst of 300 for a flood

**Found by** a model testing the fix of [P3863](P3863.md). It was in no release.

**How it showed.** One caller dialled 25 times a second for 17 s, and was served at once. Then 32 busy loops shared the node's core, and 300 callers came over 1.2 s. From 167 to 177 were turned away in each of four bursts. With no trickle, and on 0.5.0, none was.

**Cause.** The count of 400 callers in a row took in those who had never waited.

**Fix.** It starts again whenever a caller finds the door free.

**Cost.** A flood that grows out of a stream of dials is known no sooner than one that begins from nothing ([P3605](P3605.md)). [P3600](P3600.md)'s test had been staged on the mistake. On a starved host `bench handshakes` hung 679, 1,034 and 1,835 calls with the fix, and 661 to 1,172 in four runs without.

**Test.** `a_burst_that_takes_over_a_second_to_arrive_is_served_in_full_even_after_a_trickle` in `crates/site/https/src/turns.rs`, which was seen to fail without the fix. The tester's script turned nobody away in two bursts, against 195 and 175 before.
