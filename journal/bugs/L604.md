# L604: a key within a site is acknowledged before the recovery node has its mask

**Fixed.** A key within a site is acknowledged only once its recovery node has the mask, and that node keeps the masks that it needs. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model testing the core.

**What happens.** Alice and Anna live at `west`, with `east` as their recovery node. Alice gets a key. `west` is lost, and `recovered` shows. Anna gets `catching_up` at `east` for good. `evacuate --stopped` and `retire-node west` then exit with 0, and the key can never be collected. `east` ran throughout, and kept its disk.

**Trigger.** The site is lost before its masks have first reached that recovery node:

- within a second of the enrolment, if the site already had an application with another recovery node; or
- at any time, if the line between those two nodes has been down since the enrolment. The enrolment exits with 0.

No machine is bad.

**Promise broken.** "Every acknowledged key can be collected", and keys within the site are safe from its retirement "if `recovered` showed first, and the recovery node keeps its disk" (`docs/recovery.md`).

**Cause.** In `crates/site/core/src/`, `machine/recovering.rs:39` sends the masks once a second, straight to the recovery node. `stock/ledger/wraps.rs:66` (`heir_of`) wraps for that node at once. Its answer, `HasMask`, is noted in `renewal.at_heirs`, but only a *renewal* waits for it (`stock/ledger/renewal.rs:56`). No reply does, and no alarm is raised. Without the mask, `stock/salvage.rs` (`rebuild`) answers `Awaited` for ever.

**The same mistake elsewhere** (read, not run). A change of `recovery` wraps the waiting keys anew for the new node, and so drops the wraps that the old one could open, before the new one has a mask. A recovery node that was replaced, and has not yet heard the site, is in the same state.

**Fix to try.** Issue or wrap anew for an heir only once that has stored the present epoch's mask, and refuse as `catching_up` meanwhile. Store that fact, so that a restart with the heir down refuses nothing. Send masks at once when the refuges change. Have `retire-node` refuse while a recovery node has wraps that it cannot open.

**Runs.** `l604_recovery_node_without_the_mask.py`: the first script showed in 3 runs of 3, and the second in 2 of 2. The control held.
