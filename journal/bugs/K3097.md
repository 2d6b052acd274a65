# K3097: `replace` silently puts the storage key beside the data, although `node.toml` kept it on another device

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** B10, and the advice in `docs/storage.md`. K2875's refusal tells the operator to use just this setting.

**Steps.** Set `storage_key` to a path on another device, on the machine and in the directory. Kill the machine, run `admin replace`, and install the bundle.

**Expected.** The setting stays, or the command says that it has changed it.

**Got.** It exits with 0 and says nothing of it. The new machine runs with `storage_key = "storage.key"`, so a copy of its disk opens without the device.

**How often.** 2 of 2, at f24f8afc. The control, with `renew`, holds. It is new: 0.5.0 keeps the setting, and its new machine needs a key at that path.

**Cause** (read). S2626's fix: `replace_machine` (`deployment/nodes.rs`) resets `cert`, `key` and `storage_key`.

**Fix.** `replace` keeps the setting, and says where the bundle's new storage key must go.

**Test.** `bugs/cases/k3097_replace_moves_the_storage_key.py`.
