# S39: a small store at only the far end stopped its link

**Found by** a model testing the link devices. It is another case of [S20](S20.md). The leader's device held 100,000 keys, and the follower's held 100 and dropped the oldest. The link took in little or nothing.

**Cause.** Only the leader's store paced draws. A failed fetch takes 2.5 s, so each next block was again larger than the far store.

**Fix.** The follower tells the leader its store's size in each session. If that is the smaller, a block holds a third of it at most, and draws come the more often.
If the far end then lacks a block while the near one holds more than it could, that backlog is drawn and thrown away. Seeds are small enough as they are.

**Cost.** On such a link, any failed fetch loses the near device's backlog.

**Test.** `a_small_store_at_only_the_far_end_…` in `crates/lab/sim/tests/devices/habits.rs`, and `bugs/cases/s39_small_store_at_the_far_end_only.py` for the daemon's reading of the status.
