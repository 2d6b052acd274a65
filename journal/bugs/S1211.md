# S1211: under approvals, `finalise --force` stops a master whose former home is down

**Known issue.** Under approvals, after `finalise --force`, a master that once lived at a node that was left out gets `catching_up` for each new `Idempotency-Key`. Repeat its `move` with `--stopped` until it is served.

**Found by** a model testing upgrades.

**Promise broken.** "`finalise --force` has the same effect [as `--stopped`] on the nodes that it leaves out" (`docs/operations.md#move-an-application`).

**Trigger.** Alice moves from west before the upgrade, and west dies. Olga runs `finalise --force`, and Piet `approve --force`. Alice was served until then. Neither command mentions her.

**Cause.** The fix of [S1020](S1020.md) passes the silent machines to `moves::settle`, which runs after the edition is saved. For a proposal, `put_in_force` (`crates/keybraid/src/commands/admin/publish.rs`) returns before that, and `approve` starts with an empty `Stopped`.
For the same reason, a repeated `move --stopped` was seen to propose only a line of `inventory.json`, which left her waiting.

**Fix to try.** Name the recorders for those stays in the edition that raises the formats. A second proposal would leave her refused in between.
