# S39: a small store at only the far end stops its link

**Open.** No fix has been tried.

**Found by** a model testing the link devices. It is another case of [S20](S20.md).

**How it shows.** The leader's device holds 100,000 keys. The follower's holds 100, says so, and drops the oldest. The link takes in little or nothing, and half or more of the rekeys get `shortage`. No key is lost or used twice.

**Cause.** Only the leader's store paces draws. The follower reads its own status, but never tells the leader. A failed fetch takes 2.5 s, so each next block is again larger than the far store.

**The fix to try.** Have the follower send its store's size with each answer to a naming, refusals of seeds included. Bound the pause and each block by the smaller store, also while the near one has a backlog,
and size the window of spent IDs by the larger. That changes the wire format, and the simulator's devices need a size for each end.

**Meanwhile.** Setting `store_keys` to the smaller store makes the link flow. But the window of spent IDs is then sized for that store too, so do it only if the larger never repeats a key.

**Test.** `bugs/cases/s39_small_store_at_the_far_end_only.py`, which is expected to fail.
