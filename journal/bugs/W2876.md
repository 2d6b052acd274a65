# W2876: `node --check` and `doctor` pass a storage key that does not open the data

**Found by** a model testing the operator's tools.

**Promise.** DIA7, whose check of the files is meant to say when "the node would not start".

**Takes.** An operator's slip: a restored bundle, or one from before `storage-key`, is copied over the machine's own. L2870 does the same to pods.

**Steps.** Beside a running node, put another valid key in `storage.key`. Run `node --check` and `doctor --config`. Restart the node.

**Expected.** Either names the key, while the node still runs and the right one can be found.

**Got.** `--check` exits with 0, and `doctor` says nothing of the key. The start then fails with `store.db belongs to another node, or this node's storage secret has changed`.

**How often.** 3 of 3. The control, which leaves the key alone, passes.

**Cause, read.** `check` (`crates/site/node/src/daemon.rs`) only sees that the key is well formed. `examine` (`doctor/mod.rs`) relies on that, and opens no store so that it may run beside the node.

**Fix.** `--check`, and so `doctor`, read the fingerprints of its keys that `store.db` already holds, and compare them with the storage key and the next. The file is opened as immutable, so no lock is taken and nothing is written. No new file was needed.

**Cost.** None. A store that cannot be read, as by another user, is passed as before. A running node raises no alarm of its own.

**Test.** `a_check_beside_the_running_node_refuses_a_storage_key_that_does_not_open_its_data`, in `crates/keybraid/tests/processes/daemon/settings.rs`.
