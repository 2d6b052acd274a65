# L693: a recovery node that is set by a slower clock does not cover the keys that are waiting

**Closed.** Each new stamp is above every stamp in the directory, and above any recovery's that covers the application (`next_stamp`).

**Found by** a model testing the operator's tools.

**How it showed.**

- A site is lost, and `recovered` shows. An acknowledged key between two of its applications gets `peer_unreachable` at the recovery node, and a final 400 once the site is retired. `status` was clean before the loss, and `retire-node` exits with 0.
- At a site that has been recovered once and brought back, giving an application a recovery node sends it there at once. Its home, which is running, answers it with `catching_up`.

**Trigger.** One application of the site got its recovery node, or came there, by a command whose clock was ahead. Another gets one by a right clock before that time has come. The script uses two minutes. An operator's clock that is stepped back would do the same.

**Promise broken.** REC4 and REC8 (docs/recovery.md: "every acknowledged key can be collected", and such keys are safe "if `recovered` showed first"), B1. OPS2 for the second.

**Cause.** `begin_stay` (crates/operator/cluster/src/deployment/moves.rs:177) takes the stamp from the clock, and keeps it above only that application's last. But stamps are compared across a site. `on_reconfigured` (crates/site/core/src/stock/mod.rs:148) wraps older keys for a new recovery node only if the site's highest stamp changes. `Recovery::covers` (recovery.rs:39) takes every stay whose stamp is at most `up_to`, which was that highest stamp.

**The same mistake elsewhere.** `bring_back` (moves.rs:62) allows for another operator's clock, but only for the applications that it brings back. `enrol`, `move` and `evacuate` all stamp by `begin_stay` (read, not run).

**Runs.** `bugs/cases/l693_recovery_stamp_from_a_slower_clock.py`: the lost key in 4 of 4, and the needless recovery in 2 of 2. Both controls held.
