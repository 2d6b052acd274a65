# K1002: a key crosses one path for a moved master's retry, and is then served with no mark

**Known issue.** If a moved master's retry fetches its key over one path, only the slave's node marks it. The slave gets it unmarked if that node then loses its disk, and so does the master once it moves back. A pair that refuses single paths is safe.

**Found by** a model testing the core.

**Promise broken.** Weaker material is never handed out silently: a reply in which a key took only one path has `keybraid_single_path` (`docs/api.md#extensions`).

**How it showed.** Alice, at west, got a key over two paths for Bob, at east, under an `Idempotency-Key`. She moved to a node with one link, and her retry there was marked.
East then lost its disk, and Bob's reply had no such mark. With no fault at all, nor had her own retry after a move back to west. Each showed in 3 runs of 3. If east keeps its disk, Bob's reply is marked.

**Cause.** `Salvage` is answered by the key's destination (`crates/site/core/src/stock/end/forwarding.rs`), and `ship_some` (`stock/restoring.rs`) marks only that copy. The source is never told, and sends its unmarked copy back. The new home has the mark only in memory.
For a moved slave, `stock/forwarding.rs` has two nodes store the mark first. A recovery node's retries take the same path as these (read, not run).

**Fix to try.** Ask for one path only once `Visits::mark` has stored it, as `rebuild` does for a wrap, and tell the source of that visit.

**Test.** `bugs/cases/k1002_retry_takes_one_path_unmarked.py`.
