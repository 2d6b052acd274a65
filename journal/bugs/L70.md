# L70: a restore took back a rise of `key_lifetime_s`

**Found by** the fault search, once its restores brought old settings back.

**How it showed.** A key waited through a rise from 3 s to 30 s. Its master's node then went back to its disk and settings from before the rise, and the slave got 400 three seconds later.

**Cause.** A node took the other's word on lifetimes only with a key that it had lost ([L67](L67.md)). This disk had every key of the stock.

**Fix.** Once the witnesses show a disk to be old, its keys get the longest lifetime that the other node names.

**Cost.** After an old disk, waiting keys get the slave's node's setting if that is longer.

**What no rule can cover.** A restored node has the inputs of one that was never given the rise, if the slave's node never heard of it, has lost its disk too, or is silent until the old lifetime is over.
The same is so for a rollback that no witness sees, where that node's own setting is the longer one. While that node is silent, the key gets the lifetime that it was issued with from the restart ([L3881](L3881.md)).
So the search does not count a rise if a lost disk has taken it or the key from the master's node, or if that node has been paused or down throughout.
A lost disk is no excuse where every node was given the rise at once, the slave's was running, and no old setting has come back.

**Test.** `a_raised_lifetime_holds_after_a_restore_of_the_disk_and_the_setting` in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`.
