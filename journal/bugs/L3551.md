# L3551: audit entries stay on one disk once a dead recorder is retired, or a dead standby removed

**Known issue.** Only a machine that starts fetches entries again. If the one with the second copy never returns, the next lost disk takes them, however much later.

**Found by** a model testing the fix of [L2311](L2311.md), on 9e154a56. Release 0.5.0 copies nothing again.

**Promise broken.** `docs/storage.md#the-audit-trail`: `issued` and `delivered` "outlive any number of disks that are lost one at a time".

**Steps.** Bob collects a key at `east`. Kill its recorder, and run `retire-node` for that, with no `--force`. Wait for a clean status, and 15 s more. Start `east` on an empty disk. Or give `east` a standby, kill that, and run `remove-standby`.

**Expected** the entry at another witness. **Got** it in no trail. The command says only that the dead machine's own trail was not exported.

**How often.** 2 of 2 each. **Control:** it holds if the recorder returns with an empty disk.

**Cause.** `Recopy::keep_whole` adds a period to compare only at a start, or when its own disk is old. Nothing adds one when a machine leaves the map. `look_up` also gives no originals while a node has a standby, so no witness ever had those.

**A fix to try.** When a witness or a standby of a node leaves, have that node's remaining witnesses compare all time, within [L3553](L3553.md)'s bound.

**Tests.** `after_a_dead_recorder_is_retired` and the next, in `bugs/cases/l3550_entries_that_are_not_copied_again.py`.
