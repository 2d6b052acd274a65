# L736: a change made offline is in no trail, if a large batch follows it

**Found by** a model testing storage.

**What happens.** With the network stopped, an operator enrols `mallory`, then enrols 1,000 applications by `batch`, then drains a node, all `--offline`. After `sync`, Mallory is served, and no node's trail has her name or her certificate's fingerprint.

**Trigger.** Plain use: a change, then over 128 KiB of later descriptions, before any node has seen it. That also suits an operator who wants a change unrecorded.

**Promise broken.** `docs/storage.md#the-audit-trail`: each change is recorded with "each old and new value, and the subject and fingerprint of each new CA or certificate" (TRL3). The manual gives no limit but the last 1,000 changes.

**Cause.** An edition clears the descriptions of its older changes past `MAX_DESCRIPTION_BYTES` (`crates/site/config/src/edition.rs:176-182`), whether or not any node has entered them. The node then enters only `(too long ago for the edition to say)` (`node/src/change_trail.rs`, `events_of`).

**The same elsewhere (by reading).** Past `MAX_HISTORY`, 1,000 changes, there is no entry at all. A machine that was down meanwhile lacks such entries even if the changes were online, and so does every machine for changes between `bundle` and the first start.

**Runs.** 2 of 2. The control, with a batch of 10, held.

**Fix.** An edition drops a change, or its description, only if the command that signs it has seen two machines with that change in force (`Deployment::note_entered`). A command that is offline, or that nobody answers, drops nothing.
That covers the limit of 1,000 changes too, and changes before the first start. A machine that was down meanwhile may still enter only who made a change, but two others have all of it.

**Not taken.** Nodes that compare files would lose the authors, and changes that cancel out. Refusing a further offline change could block the repair of a stopped network.

**Tests.** `an_edition_describes_every_change_that_the_trails_may_lack`, and the script.

**Cost.** An edition grows with each offline change, until the first change after the nodes have it.

**A narrower case** is open as [L1261](L1261.md).
