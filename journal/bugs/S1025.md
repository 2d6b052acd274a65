# S1025: `evacuate` exits with 0 before the tokens have followed

**Found by** a model testing the operator's commands.

**Promise broken.** Exit code 0 means that a change is finished, and an evacuation moves all that a node serves (`docs/operations.md`). Keys keep flowing.

**Trigger.** Plain maintenance. Alice had about 9,000 keys under tokens. `evacuate west --to east` exited with 0 and no warning, and west got SIGTERM. Every token then got 503 at east, new ones too. It showed with round trips of 2 ms and 20 ms. The control waits for one retry first.

**Cause.** Since the fix of [W786](W786.md), east refuses tokens until it has fetched them all from west, at 8 KiB a round trip (`PART`, in `crates/site/core/src/node/tokens.rs`). The command waits only for the ceiling of her IDs, and no status tells of the fetch. The stay is then closed, so `--stopped` cannot end the wait ([S1020](S1020.md)).

**Fix.** A node's status names the former homes whose tokens it awaits. A command that moves an application waits until none does (`crates/operator/cluster/src/tokens.rs`), or exits with 1 after 20 s. So do `sync` and `approve`.

**Cost.** A move takes as long as that fetch. `keybraid status` does not show the wait.

**Test.** `bugs/cases/s1025_evacuation_ends_before_its_tokens.py`.
