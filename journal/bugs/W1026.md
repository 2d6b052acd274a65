# W1026: a former home is retired before it has handed over its tokens

**Known issue.** `retire-node` right after `evacuate` or `move` can exit with 0 before the new home has fetched the tokens. A retry then gets a second set of keys.

**Found by** a model testing the operator's commands.

**Promise broken.** Short of `--force`, no removal takes a needed copy of a token (`CHANGELOG.md`). After a move, a retry gets the same keys (`docs/operations.md#move-an-application`).

**Trigger.** As for [S1025](S1025.md), with `retire-node west` in place of the stop. No machine fails. It also showed when only the line between west and east was cut.

**Cause.** No check in `crates/operator/cluster/src/departures` asks whether a home still awaits tokens from the node that leaves. `Stays::lacking` (`crates/site/core/src/stock/stays.rs`) then passes over the retired node, and takes the rest of its tokens for new.

**Fix to try.** Refuse the removal while any home or recovery node awaits its tokens, or is silent. [W1021](W1021.md) is what remains after that.

**Test.** `s1025_evacuation_ends_before_its_tokens.py`.
