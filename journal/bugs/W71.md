# W71: a moved slave's old node repeated a key with no mark

**Found by** a model testing the reuse of keys. The old node had a standby, and was cut off before the move. The slave read a key at its new node, and had it again from the old one, unmarked.

**Cause.** A destination with a follower asked nobody before it replied. A follower rules out a copy of the node, but not a new home. Any destination also believed a source that knew of a later move.

**Fix.** A new home gives out no earlier key until the slave's stays have ceilings, which show that each former home has heard of the move or has stopped.

**What lost.** The first fix had every destination ask the key's source before each reply. That cost a round trip, and from 100 ms it marked every key.

**Cost.** While the old home is silent, its slave's earlier keys wait for `move --stopped`.

**Test.** `a_new_home_gives_out_no_earlier_key_while_the_old_one_may` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
