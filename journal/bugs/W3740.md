# W3740: a node whose sync fails as it starts is restarted on the same disk

**Found by** a model testing the fix of [W2741](W2741.md).

**Promise.** DSK5 and OPS58: a node never retries a failed write or sync, and stays down after one.

**Takes** one ordinary fault, at the likeliest time for it: the first start after a crash.

**Steps.** Kill a node. Start it, and fail one sync of `store.db` with `EIO`. Start it again with the same `RUNTIME_DIRECTORY`.

**Expected.** It exits with 1 and leaves `disk-failure`, as it does while it serves.

**Got.** It exits with 2 and leaves no mark. The unit's `RestartPreventExitStatus=1` does not cover that, and the second start serves. I saw no wrong key, and my fault drops no data.

**How often.** For each of `journal-a`, `journal-b`, `store.db`, `store.db-journal` and the data folder, once, and in every run of the script. Release 0.5.0 exits with 2 as well. The control, whose sync fails once the node is ready, holds.

**Cause** (read). `run` in `crates/site/node/src/daemon.rs` passes on the `StoreError` of `Store::open_within` as it is. Only a `DiskFailure` gets the code and the mark.

**The same mistake elsewhere,** each seen once:

| The failed sync | Then |
|---|---|
| `store.db` or its journal, in the last fold after SIGTERM | It logs the error, exits with 0 and leaves no mark |
| `crossings.db-wal`, after SIGTERM | The same, and it logs nothing |
| `storage.key.next`, or its folder | It syncs again a second later, and goes on to that key. One that was written by hand has had no other sync. |
| `tip-0-0.json`, or the data folder after it | It serves on, and logs no error |

**Fix.** A failed write or sync while the store opens is a `DiskFailure`. So is one in the last fold, and a failed sync of a tip. The two other rows are [W3683](W3683.md).

**Cost.** A node also stays down if SQLite cannot read its file at a start. A full disk at a start still exits with 2, so that a restart follows once there is room.

**Test.** `bugs/cases/w3740_failed_sync_at_a_start.py`, which failed without the fix.
