# W2876: `node --check` and `doctor` pass a storage key that does not open the data

**Known issue.** No fix has landed.

**Found by** a model testing the operator's tools.

**Promise.** DIA7, whose check of the files is meant to say when "the node would not start".

**Takes.** An operator's slip: a restored bundle, or one from before `storage-key`, is copied over the machine's own. L2870 does the same to pods.

**Steps.** Beside a running node, put another valid key in `storage.key`. Run `node --check` and `doctor --config`. Restart the node.

**Expected.** Either names the key, while the node still runs and the right one can be found.

**Got.** `--check` exits with 0, and `doctor` says nothing of the key. The start then fails with `store.db belongs to another node, or this node's storage secret has changed`.

**How often.** 3 of 3. The control, which leaves the key alone, passes.

**Cause, read.** `check` (`crates/site/node/src/daemon.rs`) only sees that the key is well formed. `examine` (`doctor/mod.rs`) relies on that, and opens no store so that it may run beside the node.

**Fix.** Keep a check value of the key in a small file in the data folder, and compare it in both. Have a running node raise an alarm when its key's file no longer holds the key in use. That would also expose L2870 before a restart.

**Test.** `bugs/cases/w2876_doctor_passes_a_wrong_storage_key.py`.
