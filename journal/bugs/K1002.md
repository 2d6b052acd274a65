# K1002: a key crosses one path for a moved master's retry, and is then served with no mark

**Known issue.** If a moved master's retry fetches its key over one path, its former home has it unmarked until it hears from the new one. If the slave's node loses its disk before then, the slave can get it with no mark. A pair that refuses single paths is safe.

**Found by** a model testing the core.

**Promise broken.** Weaker material is never handed out silently: a reply in which a key took only one path has `keybraid_single_path` (`docs/api.md#extensions`).

**How it showed.** Alice, at west, got a key over two paths for Bob, at east, under an `Idempotency-Key`. She moved to a node with one link, and her retry there was marked.
East then lost its disk, and Bob's reply had no such mark. With no fault at all, nor had her own retry after a move back to west. Each showed in 3 runs of 3. If east keeps its disk, Bob's reply is marked.

**Cause.** `Salvage` is answered by the key's destination (`crates/site/core/src/stock/end/forwarding.rs`), and `ship_some` (`stock/restoring.rs`) marks only that copy. The source is never told, and sends its unmarked copy back. The new home has the mark only in memory.
For a moved slave, `stock/forwarding.rs` has two nodes store the mark first. A recovery node's retries take the same path as these (read, not run).

**Test.** `bugs/cases/k1002_retry_takes_one_path_unmarked.py`.

**Fix.** The new home stores a visit with the mark before it replies, and repeats that to the source until it is stored there. A holder takes a mark from any home of the key's master. It costs one commit for such a retry.

**What remains.** A source that was down can send its copy back before the new home reaches it. The last two tests in `crates/lab/sim/tests/scripted/moves/tokens.rs` show the fix and that.
