# K1311: a moved master's retry has no mark, although the key has since reached her node over one path

**Found by** a model testing the core, in a run of random moves and lost disks.

**Promise broken.** A reply in which a key took only one path has `keybraid_single_path` (`docs/api.md#extensions`).

**Trigger.** Alice gets a key for Anna within west, under an `Idempotency-Key`. Both are evacuated to east, where her retry fetches the key over two paths. A relay stops, and Anna's call fetches it again over one, with the mark.
Alice's later retries at east have none, for at least 16 s. It showed in 3 runs of 3, and before the second fix of [K1002](K1002.md) too. Without her first retry, they are marked.

**Cause.** `replay_inherited` (`crates/site/core/src/stock/salvage.rs`) takes the mark only from the copy that the first retry fetched, which is kept for up to an hour. It does not look at the node's own visit, which has the mark. By reading, a holder's `Fates` renew that copy without telling of a later mark either.

**Fix.** The reply is marked if the node's own visit is. A later crossing to another node is mended by [K1002](K1002.md).

**Cost.** One lookup for each such key. It was not timed alone.

**Test.** `bugs/cases/k1311_retry_from_an_earlier_fetch_has_no_mark.py`.
