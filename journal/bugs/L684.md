# L684: `pull` forgets a recovery that took place on the losing side of a race

**Closed.** The merge counts the losing side's recovery node as a stay, unless the winner has the very same stay (`deployment/merge/stays.rs`).

**Found by** a model testing the operator's tools.

**How it showed.** `pull` exits with 0, and puts an application back at its home as if its recovery node had never served it. Its next ID is below those that it got there. A key that was issued to it there gets a final 400. Its own slave cannot collect the keys that it got there: 401 at first, and `catching_up` once the lost change is made again, as `pull` advises. No machine is bad.

**Trigger.** One operator gives Anna `recovery = "east"` by `apply`, and west and east take that change. Another operator's change, of any kind, reaches the other nodes first. Before anyone runs `pull`, west is silent for 3.5 s, so Anna is recovered and gets keys at east. (West needs one other application with a recovery node, or witnesses on the losing side, so that it is watched.)

**Promise broken.** B5, B6 and B1; IDS2, REC2 and REC4. docs/operations.md, "When two changes race", keeps a move "if a node may have had it in force", and merge.rs says that "where each application has lived" holds. A recovery is such a move.

**Cause.** `merged` (crates/operator/cluster/src/deployment/merge.rs:381) compares only `moved_from` and `node`. It drops the loser's `recovery` and `recovery_since`, and adds no stay at that recovery node. So the rule of `begin_stay` (deployment/moves.rs:168), that every stay with a recovery node ends by way of that node, is missed for the loser's last stay.

**The same mistake elsewhere** (read, not run). The same goes for a losing change of `recovery` from one node to another. When a losing `move`, `evacuate` or `evacuate --back` is kept, `relocate` (merge.rs:401) gives the stay a new stamp, which a recovery of that stay no longer covers. So the application again returns home with no new stay at its recovery node. Its keys are still found then, since that node is a former home (run once). Its IDs could fall if that earlier stay already had its ceiling.

**Runs.** `bugs/cases/l684_pull_forgets_a_recovery.py`: 4 of 4, and once more by hand. The control held twice.

**Cost.** Such an application waits for a ceiling from that node, as after a move.

**Two nodes that were never started.** If a race retires a silent node that was a recovery node, and an earlier race has retired another, `pull` is refused until `--force`. That is right: each might hold the only copy of the other's keys, and only the operator knows that neither ran. The seeded script forces just that refusal.
