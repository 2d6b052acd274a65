# W1212: `report` counts a retry again after a restart or a move

**Found by** a model testing the fixes to the trail.

**Promise broken.** "A retry under the same `Idempotency-Key` adds none" (`docs/history.md`).

**Trigger.** Plain use. Twenty calls were retried after an orderly restart of the slave's node, a move of the master and a move of the slave. The report then had 60 keys issued and 60 collected. A hand-over added none.

**Cause.** `Issued::audit` (`crates/site/core/src/stock/ledger/key.rs`) marks a key as uncounted with each `issued` or `delivered` entry. By reading, a new run or a new home writes such an entry for a retry.

**Fix.** The entry stays. But a key counts as issued only at its first issue, or if its record says that no call has seen it. It counts as collected only if no node has written a reply with it.

**Tests.** `the_history_counts_no_retry_after_a_restart` in `crates/lab/sim/tests/scripted/trail.rs`, and `bugs/cases/w1212_report_counts_a_retry_again.py`.

**Cost.** No further write or message. A retry no longer makes up for a count that went with a kill or a lost disk. [W1264](W1264.md) has what is left.

**Since then.** [One rule](../decisions/counting-keys.md) has replaced this way of counting.
