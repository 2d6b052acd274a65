# L1260: a disk that is lost in a blackout takes its last audit entries with it

**Found by** the model that found [L1081](L1081.md), by reading.

**Promise broken.** The record of who got a key outlives one lost disk (`docs/storage.md#the-audit-trail`).

**Cause.** A reply with no `Idempotency-Key` waited for the recorder's confirmation, and not for its sync, which came up to 400 ms later. A node with no recorder kept only its latest 100,000 entries for the next.

**Fix.** Every reply waits until a second disk has the entries about its keys (`are_entries_copied` in `core/src/service/replies.rs`). A backlog past 20,000 entries leaves memory, and is read back from the node's own trail.
[The decision](../decisions/copying-the-trail.md) has the options and the cost: 1.7 more syncs and 0.7 ms for each of Tidewater's rekeys.

That left [L1541](L1541.md). The fix also caused [S1540](S1540.md).

**Tests,** in `crates/lab/sim/tests/scripted/trail.rs`: `a_recorder_has_who_got_a_key_although_it_crashes_as_the_disk_is_lost`, `a_reply_outlasts_a_recorder_whose_disk_hangs_and_waits_for_the_next` and
`a_long_backlog_leaves_the_nodes_records_and_is_copied_whole`. `bugs/cases/l1260_backlog_that_leaves_memory.py` has the daemon read a backlog back.
