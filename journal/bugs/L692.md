# L692: `pull` merges only the part of a losing side that answering nodes hold, and drops its later moves

**Closed.** While any machine is silent, `pull` refuses unless it has the last edition of every losing side.

**Found by** a model testing the operator's tools.

**How it showed.** `pull` signs an edition that follows the losing side's last edition, but takes the applications from an earlier one. A key that was issued under the later move gets a final 400. The node that had the move takes the merged edition when it returns, so a later `pull` does not mend it.

**Trigger.** The losing side has two changes, and the second moves Bob. East has both, and issues a key for him. A relay was down for the second, and has only the first. East is down while `pull` runs, and that relay is up. No standby is needed, and no machine is bad. If the relay has neither change, `pull` waits for east and keeps the move.

**Promise broken.** OPS35 (docs/operations.md: `pull` keeps "`enrol` or `move`, if a node may have had it in force"), B1 and B6.

**Cause.** `race::sides` (crates/operator/cluster/src/race.rs:28) sets `held` to the latest edition of the side that an answering machine has in force. The refusal in `pull` (pull.rs:109) asks only that `held` is there, not that it is the side's `tip`. The tip is still set aside and followed.

**The same mistake elsewhere.** L687 passes the same refusal by another way. A move's ceiling is a second edition, so it can be dropped in the same way, but then it is only asked for again.

**Runs.** `bugs/cases/l692_pull_merges_part_of_a_side.py`: 2 of 2, and the control held.

**Cost.** It waits for more machines before it settles a race.
