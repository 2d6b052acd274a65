# S689: a backup has `gateway.toml` but not the files that it names, so the restored bundle cannot start

**Closed.** A backup has each file in a bundle that its `gateway.toml` names.

**Found by** a model testing the operator's tools.

**How it showed.** `backup` and `restore` both exit with 0. The gateway's restored bundle then ends at once: `the gateway's peer "abroad": .../abroad-ca.pem: No such file`. The whole node stays down, not only its gateway. By the code, a `cert` and `key` that the peer had issued to it are left out too, and are lost with the directory.

**Trigger.** A gateway whose peer's CA lies in its bundle, beside `gateway.toml`, as docs/gateways.md says and examples/gateway.sh does. No fault is needed beyond the one that calls for a restore.

**Promise broken.** OPS25 (docs/operations.md: "A backup has every identity", and a restored bundle is installed with an empty data folder). This is the same kind of gap as L520.

**Cause.** `back_up` (crates/operator/cluster/src/backup.rs:46) adds `gateway.toml` by name, and does not read it. `listing` (deployment/records.rs) follows only the paths in `node.toml`'s devices, and `open_whole` checks only those.

**The same mistake elsewhere** (read, not run). `records.json` has no `gateway.toml`, so after `pull` and `replace` from another copy the new machine starts as a plain node.

**Runs.** `bugs/cases/s689_backup_lacks_a_gateways_files.py`: 4 of 4, and the control held twice.
