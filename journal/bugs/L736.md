# L736: a change made offline is in no trail, if a large batch follows it

**Known issue.** A change made offline is in no trail, if a large batch follows it.

**Found by** a model testing storage.

**What happens.** With the network stopped, an operator enrols `mallory`, then enrols 1,000 applications by `batch`, then drains a node, all `--offline`. After `sync`, Mallory is served, and no node's trail has her name or her certificate's fingerprint.

**Trigger.** Plain use: a change, then over 128 KiB of later descriptions, before any node has seen it. That also suits an operator who wants a change unrecorded.

**Promise broken.** `docs/storage.md#the-audit-trail`: each change is recorded with "each old and new value, and the subject and fingerprint of each new CA or certificate" (TRL3). The manual gives no limit but the last 1,000 changes.

**Cause.** An edition clears the descriptions of its older changes past `MAX_DESCRIPTION_BYTES` (`crates/site/config/src/edition.rs:176-182`), whether or not any node has entered them. The node then enters only `(too long ago for the edition to say)` (`node/src/change_trail.rs`, `events_of`).

**The same elsewhere (by reading).** Past `MAX_HISTORY`, 1,000 changes, there is no entry at all. A machine that was down meanwhile lacks such entries even if the changes were online, and so does every machine for changes between `bundle` and the first start.

**Fix to try.** Clear a description only once the directory knows that a node has taken that edition; or refuse a further offline change that would clear one. Or let a node describe the difference between the files that it had and the new ones.

**Runs.** 2 of 2. The control, with a batch of 10, held.
