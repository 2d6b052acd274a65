# S2626: `replace` exits with 0 but makes a bundle that cannot start, if `node.toml` names the machine's key by a URI

**Found by** a model testing the operator's tools.

**Promise.** HSM5 (`replace` makes a bundle with keys in files), with HSM1 (a URI may stand wherever a key is named). Also OPS13.

**Takes.** One ordinary fault: the machine dies.

**Steps.** Move `east`'s key into a token. Set `key = "pkcs11:…"` in its `node.toml`, on the machine and in the directory, and send SIGHUP. `sync` and `renew` both work. Kill `east`, run `admin replace east`, and install the bundle.

**Expected.** The new machine starts, with the `node.key` in its bundle.

**Got.** `replace` exits with 0. The node refuses to start: "the private key does not belong to the certificate". Its settings still name the old key, which is now revoked. The site stays down until the operator edits them.

**How often.** 4 of 4. The control, with the URI in `node.key`, passes.

**Cause, traced.** `replace_machine` (`crates/operator/cluster/src/deployment/nodes.rs`) certifies a new key in a file, and leaves `key` in the settings alone. The rehearsal cannot notice, since `own_files` (`deployment/rehearsal.rs`) swaps any such URI for `stand-in.key`.

**Elsewhere.** By reading, the same goes for a `key` or `cert` that names any other path, and for `storage_key`: the directory always writes the usual names.

**Fix.** `replace` sets `cert` and `key` to the names that the new bundle has. It keeps `storage_key`, and says where that key must go ([K3097](K3097.md)).

**Test.** `bugs/cases/s2626_replacement_names_the_old_key.py`.
