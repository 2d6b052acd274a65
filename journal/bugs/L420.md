# L420: a recovery node is retired with the last wraps

**Known issue.** After a site is lost for good, `retire-node` lets its recovery node go while that has the only wraps of waiting keys between the site's applications. Those keys are lost.

**Found by** a model, while it mended [S350](S350.md).

**Cause.** A node's holdings leave out the wraps that it has from a lost site, so the check for last copies passes. `replace` uses the same check, and was not tried.

**Fix to try.** Count those wraps in its holdings.

**Test.** `a_recovery_node_would_not_be_retired_with_the_last_wraps` in `crates/keybraid/tests/processes/moves/evacuation.rs`.
