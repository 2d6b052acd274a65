# T9: the search expects a lifetime that a node with a full disk could never store

**Known issue.** The fault search reports a lost key if `key_lifetime_s` rises and falls again while a node's disk is full, although the node could store neither.

**Found by** a model running fresh seeds of the fault search, in seed 4398986523112. It is open.

**How it showed.** A key between two applications of one node was issued with a lifetime of 6 s. The node's disk was then full for 9 s, in which the setting rose to 30 s and fell to 2 s.
The key was served after the node came back, in a reply that was lost, and ended 6 s after that start. The slave's next call got 400, which the search calls a lost key.

**Cause.** The search's, not a node's. The node started again and again, and each run ended at its first commit. None stored the rise, and the first run that could store anything was given 2 s.
That is [as if the node had been stopped](L77.md) throughout, for which the search takes a setting back. But it counts any start as having run with the setting, even one that commits nothing.

**What would mend it.** Count a setting only once a run that has it has finished a commit. That widens an excuse, so it needs a check by someone else that it still catches L77. It was not done.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs` has the seed.
