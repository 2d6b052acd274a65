# W1082: `finalise --force` enters a word that the operator never gave

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** A `changed` entry says who changed what (`docs/storage.md#the-audit-trail`). This one reads as a false `--stopped`, which the threat model blames for falling IDs.

**Trigger.** Alice moves from west to east in order. The operator's way to west is cut, and `finalise --force` runs. The trail then has `vouch that node "west" has stopped`, by that operator.

**Cause.** `Stopped::are_left_out` (`crates/keybraid/src/commands/moves.rs`) is meant to say nothing of a node's IDs. But `settle` passes its stays to `inquire` as stopped, so `Finding::is_vouched` is set and `close_stay` describes it so. Nothing calls `check_have_stopped` on this path.

**Fix.** For a stay whose IDs were settled earlier, the entry says that the node's recorders stand in for it.

**Test.** `bugs/cases/w1082_finalise_vouches_for_the_operator.py`.

**Cost.** None: only the entry's words differ.
