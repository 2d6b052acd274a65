# K2875: `storage-key` moves a key that was linked to another device into the bundle, without a word

**Found by** a model testing the operator's tools.

**Promise.** B10, and the advice in `docs/storage.md#encryption-and-erasure` to keep the key "on another device, and change it".

**Takes.** Plain use, with `storage.key` as a symbolic link.

**Steps.** Move `storage.key` elsewhere, and link to it. Start the node. Run `keybraid storage-key --config node.toml`.

**Expected.** The new key is where the old one was, or the command refuses.

**Got.** It exits with 0, and says only that the key has changed. The link has become a plain file with the new key, in the folder that also has the data. So a copy of that disk now opens without the other device. That device still has the old key.

**How often.** 3 of 3. The control, in which `node.toml` names the other place, passes.

**Cause, traced.** `StorageKeyFile::next_path` (`crates/site/config/src/storage_key.rs`) is beside the link, not its target. `promote_next` renames that file over the link.

**Fix.** `storage-key` refuses a key that is a link out of its folder, and says to name that place in `node.toml`. That covers `--wrap --keep` too.

**Test.** `bugs/cases/k2875_new_storage_key_leaves_its_device.py`.
