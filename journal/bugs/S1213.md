# S1213: `finalise` exits with 0 before moved masters have their tokens

**Found by** a model testing upgrades.

**Promise broken.** Exit code 0 means that a change is finished (`docs/operations.md`). Neither the runbook nor the changelog says that a former home is needed again.

**Trigger.** Alice moves from west to east before the upgrade. `finalise` exits with 0, and west is stopped. She is refused, although she was served until then. It showed with 3,000 tokens and no cut, and with none if the line between the two homes was cut.

**Cause.** Protocol 5 makes every earlier stay one whose tokens are lacking (`Stays::lacking`). `finalise` does not set `is_about_moves`, the fix of [S1025](S1025.md). By reading, `approve` misses it too, since it looks before the change.

**Fix.** `finalise`, and the `approve` that puts it in force, wait for the tokens as a move does. They exit with 1 and name the former home if those do not come.

**Cost.** One more round of status calls, and up to 20 s while a former home is cut off. Until its tokens have come, a moved master still gets `catching_up` for a new one.

**Test.** `bugs/cases/s1213_finalise_ends_before_its_tokens.py`.
