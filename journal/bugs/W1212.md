# W1212: `report` counts a retry again after a restart or a move

**Known issue.** `report` counts a key again if its slave retries after its node has restarted, or if either application retries after a move.

**Found by** a model testing the fixes to the trail.

**Promise broken.** "A retry under the same `Idempotency-Key` adds none" (`docs/history.md`).

**Trigger.** Plain use. Twenty calls were retried after an orderly restart of the slave's node, a move of the master and a move of the slave. The report then had 60 keys issued and 60 collected. A hand-over added none.

**Cause.** `Issued::audit` (`crates/site/core/src/stock/ledger/key.rs`) marks a key as uncounted with each `issued` or `delivered` entry. By reading, a new run or a new home writes such an entry for a retry.

**Fix to try.** Keep the entry, but count nothing if the key's record or deed shows that this token has been answered.
