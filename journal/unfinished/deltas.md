# A directory that changes by deltas

[The patch](deltas.patch) applies to `0f63f152`. It is a snapshot of work in progress: no result of a test or a measurement was kept, and nobody has reviewed it.

| File | Job |
|---|---|
| `crates/site/config/src/delta.rs` | An edition that holds only the applications that changed. Its ID is the digest of a body that names the edition before, so the last head vouches for all. |
| `amend.rs`, beside it | Puts deltas in force, at a cost that does not grow with the directory |
| `spread/relay.rs`, beside it | Spreads deltas on the open connections, without I/O |
| `crates/operator/cluster/src/{entry,lookup}.rs` | Lets a command read only the applications that it names |
| `crates/keybraid/src/commands/admin/batch.rs` | Many changes as one edition |
| `journal/measurements/large_directory.py` | Measures a large directory |

It is older than the fixes of [A60](../bugs/A60.md), [A61](../bugs/A61.md), [S89](../bugs/S89.md) and [W95](../bugs/W95.md), which change the same files in `spread`. Keep those when rebasing.
Their scripts need a large transfer, so make the missed change itself large once deltas are in.
