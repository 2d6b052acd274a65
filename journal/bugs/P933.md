# P933: a site that has lost its disk waits for its recovery node

**Found by** a model testing the core.

**Promise broken.** A pair is served again 10 s after an old or empty disk (`docs/testing.md#rekeys`), and a token holds through a lost disk (`docs/api.md#lost-replies`). No page says that a call needs the recovery node to be up.

**How it showed.** East, the recovery node, has west's mask and is then stopped. West restarts with an empty disk, before it can be recovered. It is ready, and serves a pair with another node. Calls within west get `catching_up`. It showed in 4 runs of 4. The control, which keeps the disk, held. So did release 0.3.0: this came with the fix of [L604](L604.md).

**Cause.** Only west's own disk records that east has stored the mask (`Record::Estate`, in `crates/site/core/src/stock/estates.rs`). Without that, `awaits_heir` holds up every call in `Stocks::replay` (`stock/for_masters.rs`), before it looks for an earlier reply. A disk from 0.3.0 has no such record either (read, not run).

**Fix.** The recorder keeps that record as a fact, so it comes back with the deeds. Only a call that would take new keys waits for the recovery node.

**Test.** `a_site_that_loses_its_disk_while_its_recovery_node_is_down_refuses_nothing` in `crates/lab/sim/tests/scripted/recovery/masks.rs`, and `bugs/cases/p933_*.py`.

**Cost.** One more fact for each recovery node. A site that no recovery node has answered since an upgrade from 0.3.0 still waits for it, as [L604](L604.md) requires, and no alarm says so.
