# L1310: a master's former home stops her later keys from being sent to a node that lost them

**Found by** a model testing the fix of [K1002](K1002.md).

**Promise broken.** An acknowledged key survives one bad machine at a time (`docs/threat-model.md#the-fault-budget`). The threat model excuses only a key whose master's new home is silent.

**Trigger.** Alice moves from west to a leaf and back, as `evacuate` and `--back` would move her. The leaf is stopped, or runs on with its links retired. Only then does she get a key for Bob, under an `Idempotency-Key`. East loses its disk.
West never sends the key back by itself, and `one-copy` stays raised, with ample link key on two paths. Then:

- If west loses its disk later, Bob gets 400.
- Bob's first SKIP call is refused for as long as he asks.
- By ETSI 014 he gets the key, but marked as single-path.

The first two showed in 3 runs of 3. Neither shows if she has never moved, or before the fix of K1002. Release 0.3.0 keeps the key too.

**Cause.** `LaterHomes::doubt` (`crates/site/core/src/stock/later_homes.rs`) asks every home since the master's first stay at this node. That includes homes that she left before the key was issued, which cannot have fetched it.
It asks in a stock's session, which a node with no link key cannot open. So a node that runs and answers counts as silent.

**The first fix** asked only the homes after the stay in which the key was issued. A later home that was silent, or had no link key, still held up the keys from before it.

**Fix.** The source [asks no home](K1002.md), so nothing holds up such a key.

**Tests.** `a_masters_silent_new_home_holds_up_no_key_…` in `crates/lab/sim/tests/scripted/moves/tokens.rs`, and `bugs/cases/l1310_former_home_holds_up_lost_keys.py`.
