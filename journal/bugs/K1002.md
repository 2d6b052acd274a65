# K1002: a key crosses one path for a moved master's retry, and is then served with no mark

**Found by** a model testing the core.

**Promise broken.** Weaker material is never handed out silently: a reply in which a key took only one path has `keybraid_single_path` (`docs/api.md#extensions`).

**How it showed.** Alice, at west, got a key over two paths for Bob, at east, under an `Idempotency-Key`. She moved to a node with one link, and her retry there was marked.
East then lost its disk, and Bob's reply had no such mark. With no fault at all, nor had her own retry after a move back to west. Each showed in 3 runs of 3. If east keeps its disk, Bob's reply is marked.

**Cause.** `Salvage` is answered by the key's destination (`crates/site/core/src/stock/end/forwarding.rs`), and `ship_some` (`stock/restoring.rs`) marks only that copy. The source is never told, and sends its unmarked copy back. The new home has the mark only in memory.
For a moved slave, `stock/forwarding.rs` has two nodes store the mark first. A recovery node's retries take the same path as these (read, not run).

**The first fix** had the new home store a visit with the mark and tell the source, and had the source ask each later home before it sent the key again. It left the loss of both marked disks, a home that the source had not heard of, and a master back at her source, and it gave rise to [L1310](L1310.md).
It also left one that needs a single bad machine: a destination whose disk goes back has the key with no mark, and no comparison carries marks.

**Fix.** No node takes its own lack of a mark for proof (`crates/site/core/src/stock/late_marks.rs`). If a key's master has since lived at a third node, a copy is marked as it leaves, unless its pair refuses one path. Only a destination whose present run bound the key knows better, since a retry's fetch would have passed through it.
A holder's word on a key, which renews the new home's copy each second, now has the mark too.
Nobody is asked, so `later_homes.rs` is deleted, and so is the visit that a master's home told. [The decision](../decisions/late-marks.md) says why such retries are not refused instead.

**Narrowed terms.** The exemption went by the pair's present terms. So a key that had taken one path was served with no mark once its pair had come to refuse that. It now goes by the key's own terms, which the source tells the destination with its owner.
A destination that has a key with no owner goes by the present terms ([W2144](W2144.md)). A moved slave's new home knows no key's terms, so a holder or a recovery node marks each key from laxer ones. For a key from before `finalise` the present terms [still decide](L2125.md).

**Cost.** [Some keys are marked that took two paths](W2080.md): those that wait across both their master's move and a restart or takeover of their destination, and a retry of a master who has been away and is back. No call is refused, and no commit or message is added.

**Tests.** The eight after `restart_destination` in `crates/lab/sim/tests/scripted/moves/tokens.rs`, and `so_it_does_if_its_pair_has_since_come_to_refuse_one_path` in `delivery/moved.rs`, and `bugs/cases/k1002_retry_takes_one_path_unmarked.py`.
