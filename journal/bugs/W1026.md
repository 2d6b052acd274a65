# W1026: a former home is retired before it has handed over its tokens

**Found by** a model testing the operator's commands.

**Promise broken.** Short of `--force`, no removal takes a needed copy of a token (`CHANGELOG.md`). After a move, a retry gets the same keys (`docs/operations.md#move-an-application`).

**Trigger.** As for [S1025](S1025.md), with `retire-node west` in place of the stop. No machine fails. It also showed when only the line between west and east was cut.

**Cause.** No check in `crates/operator/cluster/src/departures` asks whether a home still awaits tokens from the node that leaves. `Stays::lacking` (`crates/site/core/src/stock/stays.rs`) then passes over the retired node, and takes the rest of its tokens for new.

**Fix.** A node is not retired while a later home of its applications awaits its tokens, or is silent. It is the same wait as [S1025](S1025.md)'s.

**Test.** `then_the_site_is_retired` in `s1025_evacuation_ends_before_its_tokens.py`. It cuts the line between the two sites, so it does not depend on timing.

**Cost.** `retire-node` waits up to 20 s for the tokens, and needs every later home to answer. A dead home needs `--stopped` first. It was not timed alone.
