# W71: a moved slave's old node repeated a key with no mark

**Found by** a model testing the reuse of keys. The old node had a standby, and was cut off before the move. The slave read a key at its new node, and had it again from the old one, unmarked.

**Cause.** A destination with a follower asked nobody before it replied. A follower rules out a copy of the node, but not a new home. Any destination also believed a source that knew of a later move.

**Fix.** Every destination now puts [L15](L15.md)'s question to the key's source. It marks the reply if no answer comes in 100 ms, or if the source has [forwarded](W82.md) that key or a later one.

**Cost.** At a site with a standby, two more messages for each `dec_keys`, sent while its reply is committed, and up to 100 ms when the master's node has just fallen silent. Keys are marked while that node is out of reach.

**Test.** `a_home_that_has_not_heard_of_the_move_marks_…` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
