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

That left the first script failing, with 8,151 keys in the report and 8,170 in the trail. The report was right, and the trail had keys that nobody got: a hand-over dropped the replies that were under way, and the successor gave those calls other keys.
So an orderly hand-over now **drains**. The machine leaves new calls to its successor, and gives way once the calls that have keys are answered, or after 30 ms (`has_drained` in `core/src/machine/active.rs`). That covers `hand-over`, SIGTERM and an expiring certificate. The first script then holds.

**Tests.** `the_history_counts_each_key_once_whenever_a_hand_over_comes` and `an_orderly_hand_over_enters_no_key_that_nobody_gets`, which are exact.
The script demands the clients' count, plus at most the calls that failed, and one key for each caller whenever a stall parts two machines. Release 0.3.0 fails it, with 6,654 keys for the clients' 6,636.

**What failed first.** Counting at the node's answer gave 3 to 6 keys too many in 7,000: a hand-over drops the replies that the fence holds, and their calls get new keys. Those now count as they leave the fence.
The script then accepted any count between the clients' and the trail's, which 0.3.0 gives too.

**Cost.** A hand-over begins up to 30 ms later, usually one or two syncs, and longer at a machine that is short of CPU. Calls that come meanwhile wait too. That was not timed alone.
`keys` and `collected` are below the trail's entries after a refusal ([W799](W799.md)), a takeover, or a drain that ran out of time.

**A narrower case.** If a machine is killed between a key's commit and its answer, and a retry gets that key, nobody counts it. That breaks no promise: the key was issued in the process's last second, which `docs/history.md` lists as missing after a kill. The trail has it.

**Since then.** [One rule](../decisions/counting-keys.md) has replaced this way of counting.
