# L1081: a restart forgets which audit entries have no copy

**Found by** a model testing the fixes to the audit trail.

**Promise broken.** The record of who got a key "outlives one lost disk, at any node that has a standby or a witness" (`docs/storage.md#the-audit-trail`).

**Trigger.** Either of these, and later the loss of that node's disk:

- Every node is killed just after a reply. Under load, 9 of 671 issued keys had no entry or copy of their issue, although the network ran well for 10 s before the loss. An orderly stop lost none.
- A node delivers a key while it is cut off, and is restarted in order before the cut ends.

**Cause.** `TrailCopies` (`crates/site/core/src/trail_copies.rs`), the fix of [L721](L721.md), keeps its backlog and its unstored entries only in memory. A new run starts with none, although its own trail has them.

**Fix.** The commit that enters a key also stores the entries that no recorder is known to have, as one record (`Record::Uncopied`). That is erased once a recorder has stored them all. A new run sends what it finds, and takes a recorder for that even if it gets no call.

**Not taken.** A mark of how far the trail is copied would cost fewer writes. But the core cannot read the trail, and a site's two machines number their entries differently.

**Tests.** `entries_that_a_blackout_left_uncopied_are_copied_by_the_next_run_and_no_later_one` and `what_a_node_served_while_cut_off_is_copied_after_it_restarts`, in `crates/lab/sim/tests/scripted/trail.rs`, and `bugs/cases/l1081_restart_forgets_uncopied_entries.py`.

**Cost.** At a node that relies on a recorder, each commit with a key has one more record, and a later one erases it. No call waits for another sync. That was not timed alone.
After a restart, the last second's entries can be copied twice. [L1260](L1260.md) has the two cases that were left.
