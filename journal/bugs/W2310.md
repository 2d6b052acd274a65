# W2310: a collected key can be recorded as `expired` if its slave's node then loses its disk

**Found by** a model that traced an excuse of [the last check](../reviews/last-check-0.5.0.md#traced-afterwards).

**Trigger.** A slave collects a key, and its node comes back with an old or empty disk. The source never heard of the collection, or has since forgotten it. The key then expires or is revoked. One bad machine is enough.

**Promise broken.** `docs/storage.md` has `unknown` "in place of `expired`, if the node cannot tell that the key went uncollected".

**Cause.** The source sends the key again, and the new disk has no mark of a reply, which is what [W64](W64.md) relies on. When the key ends, `LedgerSync::finish_lapsed` takes that node's recount as proof that it made no delivery. But it speaks only for its present disk.

**Fix** (`stock/ledger/forgotten.rs`). A destination's silence counts only if its disk is whole for the key's life. It stores the serials of the keys for which that is in doubt, and tells its source in each session. Either node records such a key as `unknown`. They are:

- those that it has to be sent again;
- all that an old disk holds;
- those that its recorder has seen delivered at a later position than the disk's. Witnesses can miss a rollback of under 4 s, and the recorder cannot, since each reply waits for it.

The page's first idea was a mark at the source on each key that is sent again. That misses an old disk that still holds the key, and costs a write for each key.

**Cost.** After such a loss, every key that was waiting ends as `unknown`, although most went uncollected. After a plain crash so may those with serials among the ones that were being delivered. A recorder keeps up to 4,096 ranges for each node, in memory. No call sends or waits for anything new. 0.5.0 skips the message and the fields, so the fix holds once both nodes and the recorder are upgraded.

**Tests.** `crates/lab/sim/tests/scripted/delivery/forgotten.rs`. They replace the script, which holds on this build.
