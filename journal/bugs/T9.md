# T9: the search expects a lifetime that a node with a full disk could never store

**Found by** a model running fresh seeds of the fault search, in seed 4398986523112.

**How it showed.** A key between two applications of one node was issued with a lifetime of 6 s. The node's disk was then full for 9 s, in which the setting rose to 30 s and fell to 2 s.
The key was served after the node came back, in a reply that was lost, and ended 6 s after that start. The slave's next call got 400, which the search calls a lost key.

**Cause.** The search's, not a node's. The node started again and again, and each run ended at its first commit. None stored the rise, and the first run that could store anything was given 2 s.
That is [as if the node had been stopped](L77.md) throughout, for which the search takes a setting back. But it counts any start as having run with the setting, even one that commits nothing.

**Fix.** A setting counts once the node has run with it while some process of it had room on its disk.

**What lost.** Counting it only once a commit has finished. That would also excuse L77, in which the node could have committed and did not.

**Tests.** In `crates/lab/sim/src/search/trial.rs`, `a_rise_that_a_full_disk_could_never_store_is_not_owed` fails without the fix. The next test shows that a rise is still owed if a crash or a full disk comes 1 ms after it.
The seed is in `crates/lab/sim/tests/search.rs`.
