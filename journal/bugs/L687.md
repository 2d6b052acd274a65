# L687: `pull` drops a move that was in force at a machine which is down, if its partner answers

**Closed.** `pull` counts silent machines, not silent nodes, both for its refusal and for whether a side may have been in force.

**Found by** a model testing the operator's tools.

**How it showed.** `pull` settles a race as if no node had ever had the losing move. A key that was issued under that move gets a final 400 at the slave's home. The machine takes the merged edition when it returns, so a later `pull` does not mend it. Only making the same move again could reach the key.

**Trigger.** A move of Bob races with any other change, and only the active machine of the master's site takes it. (In races that were not staged, a site's two machines did land on different sides.) That machine issues a key for Bob at his new home. It is then down, by a crash or for a patch, while `pull` runs and its standby serves. If it is up, `pull` keeps the move. If a node with no standby is down, `pull` refuses.

**Promise broken.** OPS35 (docs/operations.md: `pull` keeps "`enrol` or `move`, if a node may have had it in force"), OPS34, B1 and B6. No machine is bad.

**Cause.** `silent_nodes` (crates/operator/cluster/src/pull.rs:240) counts a node as heard if either of its machines answers, although each machine has its own edition. So the refusal at line 109 ("only nodes that do not answer can have one side of the race") is skipped, and the side is merged with no files. If the losing side is the directory's own, `was_in_force` (line 116) is false for the same reason.

**The same mistake elsewhere.** L692 passes the same refusal by another way.

**Runs.** `bugs/cases/l687_pull_overlooks_a_silent_machine.py`: 3 of 3, and the control held.

**Cost.** It waits for more machines before it settles a race.
