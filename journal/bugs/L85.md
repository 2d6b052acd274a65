# L85: just after a takeover, an old disk won the vote and overwrote a key that both disks had

**Found by** a model testing the fix of [L73](L73.md), in a storm on real processes. It is another case of [L9](L9.md).

**How it showed.** A covered site acknowledged a key within the node, and both machines were killed. One was made active with `take-over`, was killed within a second, and started with a disk from just before the key.
It served alone and overwrote its partner, whose disk was whole. The slave got 400.

**Cause.** The machine took its grants at once, and the voters heard of its first commit only with the next question. Until then they knew a position that could be 3 s old, so an earlier disk passed for current, and held the grants.

**Fix.** A machine that begins to serve alone sends no `Hold` until its node has acted on a commit, and then tells the voters at once. So the motion that takes the grants carries a position that no earlier disk has.

**Why it is safe.** It delays one motion, as a network may. The voters' grants meanwhile stay as they were before the `take-over`.

**Second fix.** A standby that wins by vote has its grants before that commit, so one that was killed within that sync could still come back with an earlier disk. A standby that could win now counts all that it has stored as acted on, and says so in each motion.
So a voter learns the winner's position in the step that grants it. The active machine is never behind that position while it runs, and could not win after a restart anyway.

**Cost.** One more question to the voters in each takeover. A machine that crashes before its first commit needs `take-over` again.

**Test.** `a_machine_that_is_restored_just_after_it_took_over_…` in `crates/lab/sim/tests/scripted/copies.rs`. The second case is `nor_does_one_that_is_killed_in_its_first_sync_…` in the same file.
