# W725: a hand-over takes keys out of the report

**Found by** a model testing storage.

**What happens.** With 16 hand-overs under load, and no process killed or stopped, the report has 8,020 `keys` where the trail has 8,024 `issued`; in another run 7,908 and 7,916. `collected` fell short in a run that also had orderly stops. The report exits with 0.

**Trigger.** Plain use: `admin hand-over` while calls come. The script gives syncs 3 ms, as on a real disk.

**Promise broken.** `docs/history.md`: "`keys` and `collected` count the trail's entries" (TRL18). A hand-over is not under "What can be missing".

**Cause.** `crates/site/node/src/engine/mod.rs:374` counts a commit's entries only if `machine.node().is_some()` when the commit is handed to the disk. `Active::stop` (`core/src/machine/active.rs:419-432`) takes the node away first, and its last batch,
with any that were queued behind a sync, is committed afterwards. Both machines then take those entries for the partner's.

**The same elsewhere (by reading).** Any step down, as for SIGTERM or a slow disk. The other way round, entries that a standby has queued, and commits once it runs the node, would count twice. `run` also returns on a disk's failure without saving the history (`daemon.rs`, `ended = &mut engine`).

**Runs.** 2 of 2, and once in a run with mixed faults. The control held.

**Fix.** The node itself says which keys to count, as it answers with them (`core/src/uncounted.rs`). So nothing depends on who runs the node when a commit reaches the disk, and a refused call counts nothing ([W799](W799.md)).

**Tests.** `the_history_counts_each_key_once_whenever_a_hand_over_comes`, which is exact. The script only holds the report between what the clients got and the trail's entries, since a stall can lose an answer between two machines.

**What failed first.** Counting at the node's answer gave 3 to 6 keys too many in 7,000: a hand-over drops the replies that the fence holds, and their calls get new keys. Those now count as they leave the fence.

**Cost.** `keys` and `collected` can be below the trail's entries. If a machine is killed between a key's commit and its answer, and a retry gets that key, nobody counts it.
