# L250: a restored standby passed for an heir, and erased issued keys

**Found by** the fault search, in seed 20016187.

**How it showed.** Both machines went back to disks that pledged a key which had been issued since. One led, and died before its first commit. The other took the pledged keys as ready, learnt that its disk was old, and discarded them. The slave got "not found".

**Cause.** Any follower in step counted as an heir, although only a leader's first commit ends an earlier run's pledge. And a broken lineage made a run erase the keys that it could no longer vouch for.

**Fix.** An heir must have a commit of the leader that it followed. A run whose lineage breaks takes its pledged keys as issued, as after a crash.

**Test.** `the_standby_of_an_active_run_that_never_committed_is_no_heir` in `crates/lab/sim/tests/scripted/distance.rs`.
