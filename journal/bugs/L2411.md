# L2411: a waiting key was missing from a copy of its node's files

**Not reproduced.**

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md), twice.

The judge copied a running node's files one at a time. One such copy began 36 ms after the reply, and that key was collected. In the other, a fold may have moved the key from a journal that was yet to be copied to a database that had been.

**Tried.** In the simulator, both nodes' disks were searched for a waiting key every 20 ms. The slave's active machine was paused, cut off, killed or given a hung disk, and came back, and both nodes then restarted. The key was on both disks in all 1,200 looks. The simulator's disks have no folds, so this does not test that guess. To do so, stop the process while its files are copied.
