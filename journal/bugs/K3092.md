# K3092: `storage-key` and `renew` still move a linked key from its device to beside the data

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** B10, and the advice in `docs/storage.md` to keep the key on another device. These are other cases of K2875.

**Steps.** (1) Mount a device at `usb` in the machine's folder, link `storage.key` to a file there, and run `storage-key`. (2) Link `node.key` to another folder, and run `admin renew`.

**Expected.** The new key is where the old one was, or the command refuses.

**Got.** Both exit with 0 and no warning. The link has become a plain file with the new key, on the data's disk. Once, by hand, `request --key` also replaced a link to a file that did not exist yet.

**How often.** 2 of 2 each. The controls hold: the device is mounted elsewhere, or `node.toml` names the place. 0.5.0 has (2), and (1) by K2875.

**Cause** (read). `is_elsewhere` (`commands/storage_key.rs`) accepts any target below the folder. The node (`crates/site/tls/src/files.rs`) and `request` call `replace_file` on the link, without `file_to_replace`.

**Fix.** `storage-key` also refuses a link to another device. A node writes its files where their links lead, and so does `request --key`. `request --config` refuses a key that is linked elsewhere, since the next one would wait beside the link. The node's own writes go through `write_with` in `crates/site/config/src/folder.rs`.

**Cost.** A node now needs to write in the folder that a linked file is in. If it cannot, it warns, and keeps the new text in its pending record. Two machines whose files link to one both write it.

**Test.** `bugs/cases/k3092_other_links_are_still_replaced.py`, which failed without the fix. `request` has none.
