# L1214: a busy node never copies its backlog of trail entries

**Found by** a model testing the fixes to the trail.

**Promise broken.** The record of who got a key "outlives one lost disk, at any node that has a standby or a witness, unless it restarted before the copy was made" (`docs/storage.md#the-audit-trail`).

**Trigger.** East delivers 2,000 keys while it is cut off. It then serves 100 rekeys a second for 30 s, 30 ms from the rest, and loses its disk. No trail has 1,848 of the deliveries. At one rekey a second, all are there. Unlike [L1081](L1081.md), it takes no restart.

**Cause.** `TrailCopies::take` (`crates/site/core/src/trail_copies.rs`) sends some of the backlog only if no message to the recorder is unconfirmed. Under steady load, one always is. By reading, what a replaced recorder had not stored waits in the same backlog.

**Fix.** A part of the backlog goes out whenever the last part has been confirmed, whatever else is on its way. That is 8 entries for each round trip.

**Test.** `bugs/cases/l1214_busy_node_never_copies_its_backlog.py`.

**Cost.** A busy line to the recorder carries those 8 entries too, until the backlog has gone. That was not timed alone.
