# L823: a site with no `mask.key` acknowledges keys that its recovery node cannot open

**Fixed.** A key within a site is acknowledged only once its recovery node has the mask, and that node keeps the masks that it needs. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model following other models' leads.

**What happens.** Alice and Anna live at `west`, with `east` as their recovery node. Alice gets a key. `west` is lost, and `recovered` shows. Anna gets `peer_unreachable`, and a final 400 once `retire-node west` has exited with 0.

**Trigger.** The site runs with no `mask.key`, and is lost. `docs/monitoring.md` says of `no-mask` only that keys within the node are not hybrid.

**Promise broken.** "Every acknowledged key can be collected", and such keys are safe "if `recovered` showed first, and the recovery node keeps its disk" (`docs/recovery.md`).

**Cause.** `heir_of` in `crates/site/core/src/stock/ledger/wraps.rs:67` names no heir without a mask, and the key is issued all the same. `Estates::inherit` then skips its deed, so nothing holds up the retirement.

**The same mistake elsewhere.** L604, where the recovery node has yet to get the mask.

**Fix to try.** Refuse keys within the site for a slave with a recovery node while there is no mask, or wrap for the heir under pads alone.

**Runs.** Shown in 2 runs of 2. The control held.
