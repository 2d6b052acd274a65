# L3551: audit entries stay on one disk once a dead recorder is retired, or a dead standby removed

Only a machine that starts fetches entries again. If the one with the second copy never returns, the next lost disk takes them, however much later.

**Found by** a model testing the fix of [L2311](L2311.md), on 9e154a56. Release 0.5.0 copies nothing again.

**Promise broken.** `docs/storage.md#the-audit-trail`: `issued` and `delivered` "outlive any number of disks that are lost one at a time".

**Steps.** Bob collects a key at `east`. Kill its recorder, and run `retire-node` for that, with no `--force`. Wait for a clean status, and 15 s more. Start `east` on an empty disk. Or give `east` a standby, kill that, and run `remove-standby`.

**Expected** the entry at another witness. **Got** it in no trail. The command says only that the dead machine's own trail was not exported.

**How often.** 2 of 2 each. **Control:** it holds if the recorder returns with an empty disk.

**Cause.** `Recopy::keep_whole` adds a period to compare only at a start, or when its own disk is old. Nothing adds one when a machine leaves the map. `look_up` also gives no originals while a node has a standby, so no witness ever had those.

**Fix.** A machine notes which witnesses and standbys are gone, of each node that it is a witness of. When another goes, or has gone while it was down, it compares all time with that node.

**Cost.** Each remaining witness reads that node's whole trail, at up to 2 Mbit/s. Two that do so at once may both keep an entry. What they take is out of order, with the cost that [L3553](L3553.md) describes.

**A witness that asks too early.** A node that had not heard of the change answered with nothing, which the witness took for all. Each question now names the asker's edition, and a machine with an earlier one does not answer. A comparison of all time runs up to the moment at which it is answered.

**A retired node's own entries** stayed on its recorder alone. They now count as that recorder's own, so its witnesses fetch them, and give them back after a lost disk. Each machine notes which nodes those that it witnesses were witnesses of, since a retired node's settings are gone. A new disk may take such entries although two others have them.

A machine that was already gone at `finalise` is not made up for.

**Tests.** Those marked L3551 in `crates/keybraid/tests/processes/audit/lost_disks.rs`. They replace the scripts. The two for these last fixes were not run without them.
