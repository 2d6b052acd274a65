# L2000: a node that is between two recorders gives slaves keys with one copy of their audit entries

**Found by** a model staging what was left of [L1541](L1541.md).

**Promise broken.** The record of who got a key outlives one lost disk (`docs/storage.md#the-audit-trail`).

**Cause.** A node waited 40 ms for the view that names its next recorder, and then served as if it were cut off. With witnesses 30 ms away, or 60 ms syncs, that view always comes later. So a recorder's crash and one lost disk lost the entries of those calls, in 15 of the test's 48 cases.

**Fix.** Calls wait for as long as a quorum of witnesses answers (`Recorder::is_at_hand`). Only a node that hears none within 40 ms and a round trip serves alone, or one whose witnesses can store no view for 2 s. That is the limit [L782](L782.md).

**Cost.** With far witnesses or slow disks, a call that comes as the recorder fails may be refused, where it was served.

**Test.** `who_got_a_key_outlives_the_disk_of_a_node_that_is_between_two_recorders` in `crates/lab/sim/tests/scripted/trail.rs`.
