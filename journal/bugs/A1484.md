# A1484: a bundle that is one change behind undoes `revoke-cert`, once all nodes restart

**Found by** a model testing release 0.4.0.

**How it showed.** Every node's read-only bundle was updated to a copy from just before a revocation, and all nodes restarted together. The revoked certificate got keys again.

**Cause.** A node had one copy of its editions. `Folder::reopen` dropped each saved text whose mounted file had changed, even to an earlier edition. A writable folder had the same fault, for revoked names too: the earlier bundle simply overwrote `edition.json` and `deltas.jsonl`.

**Fix.**

- Saved texts give way only to the files of an edition that they do not follow (`crates/site/config/src/folder.rs`). So a read-only node serves on with its latest edition.
- Every node keeps a second copy of what is revoked in its data folder (`remembered.rs`): the last whole edition that revoked anything, and the head of the last delta that did. At a start it sets these aside and awaits them, if its files lack them. It then serves no application until a neighbour or `sync` has brought the files.

**What lost.** A second file beside `node.toml` is lost to `rsync --delete`, or to a bundle that is copied into a fresh folder. Remembering every edition would stop a network whose bundles only missed a `drain`.

**Cost.** One more durable write before the answer to each change that revokes. Other changes write nothing.

**Tests.** `crates/keybraid/tests/processes/editions/earlier_bundles.rs`, the test marked A1484 in `folder.rs`, and `bugs/cases/a1484_stale_secret_undoes_revoke_cert.py` with real mounts.
