# K250: a replaced machine's disk gave a retry the key that its heir had issued

**Found by** the fault search, as a lost key in seed 3298554888482. Reading the cause showed the worse case. Both need only one bad machine, and neither is in a release.

**How it showed.** An active machine was cut off as it took a far call. Its heir issued the same pledged key to another pair, and lost its disk. The first machine led again.
If the call had a token, its retry got that key too. If the key had been renumbered or given up, the destination took it for finished, and the slave got "not found".

**Cause.** A commit went to both disks at once, so the leader's could say something of a pledged key that the heir never heard. [L232](L232.md) was one case of this.

**Fix.** A commit about a stock with a pledge reaches the leader's disk only once the follower has received it, or a view has dropped that. A run that stops first leaves it out.

**Cost.** One more confirmation for such a commit, which ends no later. A hand-over whose last commit is one leaves the old leader needing a copy.

**Tests.** `a_replaced_machines_disk_gives_no_retry_a_key_that_its_heir_issued` and `nor_does_it_take_such_a_key_for_finished` in `crates/lab/sim/tests/scripted/distance.rs`.
