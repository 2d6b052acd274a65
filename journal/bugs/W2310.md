# W2310: a collected key can be recorded as `expired` if its slave's node then loses its disk

**Known issue.** The key is not affected, and a query lists its `delivered-copy` too. Believe that over `expired`.

**Found by** a model that traced an excuse of [the last check](../reviews/last-check-0.5.0.md#traced-afterwards).

**Trigger.** A slave collects a key, and its node comes back with an old or empty disk. The source never heard of the collection, or has since forgotten it. The key then expires or is revoked. One bad machine is enough.

**Promise broken.** `docs/storage.md` has `unknown` "in place of `expired`, if the node cannot tell that the key went uncollected".

**Cause.** The source sends the key again, and the new disk has no mark of a reply, which is what [W64](W64.md) relies on. When the key ends, `LedgerSync::finish_lapsed` takes that node's recount as proof that it made no delivery. But it speaks only for its present disk.

**Smallest fix, not built.** The source marks each key that a comparison finds its destination to lack, and `Ledger::finish_having_heard` records `unknown` for those. That changes no message or timing.
The mark must be stored to outlive the source's run. A source with a lost disk must mark what it gets back, and so must a destination, which can end a revoked key itself (`Ledger::end`).

**Test.** `bugs/cases/w2310_expired_after_a_lost_disk.py`. It showed in 10 of 10 runs on quiet cores, and 10 of 10 on busy ones. Its control held.
