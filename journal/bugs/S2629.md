# S2629: once a lost site is retired, moving either application stops retries for its keys within the site

**Found by** a model testing the operator's tools.

**Promise.** RTY16 and RTY3: after a move that exits with 0, a retry gets the same keys.

**Takes.** One fault, a lost site, and then the manual's steps.

**Steps.** Alice and Amy are at `west`, with recovery node `north`. Alice gets a key for Amy under an `Idempotency-Key`. Kill `west`, wait for `recovered`, run `evacuate --stopped` and `retire-node west`. Her retry at `north` works. Move Alice, or Amy, to `hub`, and retry.

**Expected.** The same key.

**Got.** Every command exits with 0. The retry gets `catching_up` for as long as I tried, 80 s. Amy can still collect the key, and new tokens are served. Moving both, or Alice before the loss, fails alike.

**How often.** 4 of 4. The control, with no move, passes. So does a move with `west` started or replaced, and a key for another site. With different recovery nodes it needs no move: `retire-node` goes ahead, although a retry waits for the site's return.

**Cause, traced by reading.** `salvage` (`crates/site/core/src/stock/moved/salvage.rs`) opens the wrap only if this node is the heir and the slave's home. Otherwise it asks `holder_in`, which finds only the retired node. `replay_inherited` then waits until the deed ends.

**Fix.** It is [P2502](P2502.md), which has the fix and the tests.
