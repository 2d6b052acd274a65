# S1211: under approvals, `finalise --force` stops a master whose former home is down

**Found by** a model testing upgrades.

**Promise broken.** "`finalise --force` has the same effect [as `--stopped`] on the nodes that it leaves out" (`docs/operations.md#move-an-application`).

**Trigger.** Alice moves from west before the upgrade, and west dies. Olga runs `finalise --force`, and Piet `approve --force`. Alice was served until then. Neither command mentions her.

**Cause.** The fix of [S1020](S1020.md) passes the silent machines to `moves::settle`, which runs after the edition is saved. For a proposal, `put_in_force` (`crates/keybraid/src/commands/admin/publish.rs`) returns before that, and `approve` starts with an empty `Stopped`.
For the same reason, a repeated `move --stopped` was seen to propose only a line of `inventory.json`, which left her waiting.

**Fix.** Under approvals, the recorders are named before the edit is staged (`Stopped::name_recorders`), so they are part of the proposal. `approve` refuses to raise the formats while a silent former home has none named, as when it was lost since the proposal.

**Cost.** Such a proposal must be made again, and needs most of that home's witnesses. It was not timed alone.

**Tests.** Both functions of `bugs/cases/s1211_finalise_leaves_a_moved_master_waiting.py`.
