# L1214: a busy node never copies its backlog of trail entries

**Known issue.** Entries that a node made while it had no recorder are not copied for as long as its calls come more often than its round trip to the new one. One lost disk in that time erases who got those keys.

**Found by** a model testing the fixes to the trail.

**Promise broken.** The record of who got a key "outlives one lost disk, at any node that has a standby or a witness, unless it restarted before the copy was made" (`docs/storage.md#the-audit-trail`).

**Trigger.** East delivers 2,000 keys while it is cut off. It then serves 100 rekeys a second for 30 s, 30 ms from the rest, and loses its disk. No trail has 1,848 of the deliveries. At one rekey a second, all are there. Unlike [L1081](L1081.md), it takes no restart.

**Cause.** `TrailCopies::take` (`crates/site/core/src/trail_copies.rs`) sends some of the backlog only if no message to the recorder is unconfirmed. Under steady load, one always is. By reading, what a replaced recorder had not stored waits in the same backlog.

**Fix to try.** Send a few of the backlog with every message, or a part for each round trip.
