# W1082: `finalise --force` enters a word that the operator never gave

**Known issue.** If `finalise --force` leaves out an application's former home, the trail says that the operator vouched that it has stopped, even if it runs and its neighbours hear it.

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** A `changed` entry says who changed what (`docs/storage.md#the-audit-trail`). This one reads as a false `--stopped`, which the threat model blames for falling IDs.

**Trigger.** Alice moves from west to east in order. The operator's way to west is cut, and `finalise --force` runs. The trail then has `vouch that node "west" has stopped`, by that operator.

**Cause.** `Stopped::are_left_out` (`crates/keybraid/src/commands/moves.rs`) is meant to say nothing of a node's IDs. But `settle` passes its stays to `inquire` as stopped, so `Finding::is_vouched` is set and `close_stay` describes it so. Nothing calls `check_have_stopped` on this path.

**Fix to try.** For such stays, enter what was done: the recorders stand in for that node.
