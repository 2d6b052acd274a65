# S1213: `finalise` exits with 0 before moved masters have their tokens

**Known issue.** After `finalise`, a master that has ever moved gets `catching_up` for each new `Idempotency-Key` until its node has heard from every former home. The command does not wait for that. Keep those running until `sync` exits with 0.

**Found by** a model testing upgrades.

**Promise broken.** Exit code 0 means that a change is finished (`docs/operations.md`). Neither the runbook nor the changelog says that a former home is needed again.

**Trigger.** Alice moves from west to east before the upgrade. `finalise` exits with 0, and west is stopped. She is refused, although she was served until then. It showed with 3,000 tokens and no cut, and with none if the line between the two homes was cut.

**Cause.** Protocol 5 makes every earlier stay one whose tokens are lacking (`Stays::lacking`). `finalise` does not set `is_about_moves`, the fix of [S1025](S1025.md). By reading, `approve` misses it too, since it looks before the change.

**Fix to try.** Wait for the tokens whenever an edition raises the protocol.
