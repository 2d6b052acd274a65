# K1002: a key crosses one path for a moved master's retry, and is then served with no mark

**Known issue.** If a moved master's retry fetches its key over one path while its former home is down, only the new home and the slave's node have the mark. If both then lose their disks, the slave can get the key with no mark. Nor do the master's later retries there show a crossing to another node since the first. A pair that refuses single paths is safe.

**Found by** a model testing the core.

**Promise broken.** Weaker material is never handed out silently: a reply in which a key took only one path has `keybraid_single_path` (`docs/api.md#extensions`).

**How it showed.** Alice, at west, got a key over two paths for Bob, at east, under an `Idempotency-Key`. She moved to a node with one link, and her retry there was marked.
East then lost its disk, and Bob's reply had no such mark. With no fault at all, nor had her own retry after a move back to west. Each showed in 3 runs of 3. If east keeps its disk, Bob's reply is marked.

**Cause.** `Salvage` is answered by the key's destination (`crates/site/core/src/stock/end/forwarding.rs`), and `ship_some` (`stock/restoring.rs`) marks only that copy. The source is never told, and sends its unmarked copy back. The new home has the mark only in memory.
For a moved slave, `stock/forwarding.rs` has two nodes store the mark first. A recovery node's retries take the same path as these (read, not run).

**Test.** `bugs/cases/k1002_retry_takes_one_path_unmarked.py`.

**Fix.** The new home stores a visit with the mark before it replies, and repeats that to the source until it is stored there. A holder takes a mark from any home of the key's master. It costs one commit for such a retry.

A source that was down could still send its copy back first. So it now sends no such key until each later home of its master has told its visits (`stock/later_homes.rs`). If one is silent for 2 s, the key goes only to a slave that waits and takes one path, and is marked.
The visit is stored as the key arrives, even if no call waits any more. A destination that has dropped a key keeps its mark when the key is sent again.

**Cost.** One question to each later home for each session. While one is silent, those keys have one copy, and a slave that takes no single path gets 503. It was not timed.

**What remains.** The mark has two copies until the source is back, and both can be lost. Nor does a source ask a home that it has yet to hear of, or ask before it answers a master that has moved back.
To wait for the source before the key crosses would refuse every retry after the loss of a site on a ring, which has only one path left.

**Tests.** The three that call `is_marked_in_the_end` in `crates/lab/sim/tests/scripted/moves/tokens.rs`. The last shows the two lost disks.
