# L1081: a restart forgets which audit entries have no copy

**Known issue.** If a node restarts before a recorder has stored its latest `issued` or `delivered` entries, they are never copied. One lost disk, at any later time, then erases who got those keys. That covers the last 400 ms before a blackout, and all that a node served while it was cut off.

**Found by** a model testing the fixes to the audit trail.

**Promise broken.** The record of who got a key "outlives one lost disk, at any node that has a standby or a witness" (`docs/storage.md#the-audit-trail`).

**Trigger.** Either of these, and later the loss of that node's disk:

- Every node is killed just after a reply. Under load, 9 of 671 issued keys had no entry or copy of their issue, although the network ran well for 10 s before the loss. An orderly stop lost none.
- A node delivers a key while it is cut off, and is restarted in order before the cut ends.

**Cause.** `TrailCopies` (`crates/site/core/src/trail_copies.rs`), the fix of [L721](L721.md), keeps its backlog and its unstored entries only in memory. A new run starts with none, although its own trail has them.

**Fix to try.** Store how far the trail is known to be copied, and fill the backlog from there at the start. A disk that is lost in the blackout itself also needs the reply to wait for the recorder's sync.
