# L821: a master's retry erases the only wrap of a moved slave's key

**Fixed.** A recovery node ends a lost site's deed only on its holder's word. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model following other models' leads.

**What happens.** Alice has an acknowledged key for Anna, within `west`, under an `Idempotency-Key`. Her retry at the recovery node gets `catching_up`, and 3 s later the key is gone. Anna gets a final 400. With no retry she collects it.

**Trigger.** `west` is lost and recovered at `east`. Then `evacuate --stopped`, `retire-node west`, `move anna --node south`, and the retry. Every command exits with 0.

**Promise broken.** "A retry gets the same keys, and every acknowledged key can be collected" (`docs/recovery.md`). `recovered` showed first, and the recovery node kept its disk.

**Cause.** In `crates/site/core/src/stock/salvage.rs`, line 97 opens a wrap only while its slave lives here. Otherwise it asks the key's destination, which is the lost site. Line 149 takes that one's retirement for `Gone`, and line 49 then ends the heirloom.

**The same mistake elsewhere** (read, not run). Line 149 also ends the token of a key whose slave's former home is retired (L605).

**Fix to try.** A retired holder never ends a deed that is wrapped for this node. Answer `Awaited`, or fetch the key from the slave's present home.

**Runs.** Shown in 2 runs of 2. The control held.
