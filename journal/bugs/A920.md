# A920: `apply` does not take a revoked name out of `peers`

**Closed.** `apply` compares a file's `peers` with the stored list too, and stores the file's.

**Found by** a model testing the operator's tools.

**Promise broken.** `apply` makes a file true, and an application with `peers` pairs only with those (`docs/operations.md`, `docs/files.md`).

**How it showed.** Alice's peers are Bob and Carol. One file takes Carol out of the network and out of that list, and `apply` exits with 0. After a later `enrol carol`, the new Carol and Alice share a key. It showed in 2 runs of 2, and once with `revoke`, `export` and `apply`, where the export listed only Bob. The control held.

**Cause.** `terms_of` (`crates/operator/cluster/src/deployment/applications.rs`) leaves out revoked peers. `apply_applications` (`apply.rs`) compares the file with that, sees no change, and skips `set_terms`. `export` hides the name in the same way.

**Test.** `bugs/cases/a920_apply_keeps_a_revoked_peer.py`.
