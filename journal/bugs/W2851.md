# W2851: a retry gets a second key after the new home's lifetime, while the first still waits

**Found by** a model testing the core.

**Promise broken.** RTY17 and RTY8, read with KEY21: the node that issued a key decides its lifetime. RTY1 allows new keys after `key_lifetime_s`, and does not say whose. W786's page likens that to keys that have expired.

**Takes** two dead nodes, and sites with different lifetimes.

**Steps.** `west` and `east` keep keys for an hour, and the others for 10 s. Alice gets a key under a token. Kill `west` and its recorder. Run `replace-witnesses` for the recorder, and `move alice --stopped` to a 10 s node. She retries there.

**Expected** `catching_up` for the hour. **Got** another key, 10 s after the move. Bob collected both.

**How often.** 3 of 3. With an hour everywhere, it held in 2 of 2.

**Cause.** `Stays::expire` (`crates/site/core/src/stock/deeds/stays.rs`) ends a doubt by this node's own `limits.key_lifetime_s`. The keys were issued under the former home's.

**Fix.** `Config::longest_lifetime_s` gives the longest lifetime that the map has signed for a node, or 3,600 s. A doubt ends by the former home's. A key may outlast that after a restart, but a retry was promised the same keys only for its lifetime.

The same mistake was in two more places. A node that waits for a silent keeper after a blackout went by its present setting, and now goes by its longest. `Overwritten::review` did too, and now goes by the terms on the key's former disk, or after a restart by its source's longest.

**Cost.** The map signs nothing below 3,600 s. So in a network with shorter lifetimes those two waits now last an hour, and an overwritten key can stay that long on a machine that has restarted.

**Tests.** `its_recorder_is_waited_for_although_…` in `crates/lab/sim/tests/scripted/moves/tokens.rs`, `a_keeper_that_stays_silent_after_a_blackout_…` in `keepers/deposits.rs`, and `a_key_that_a_copy_has_overwritten_…` in `copies/leftovers.rs`. The first two had the wait end by the present setting. They now give that 5 s, sign 20 s, and keep their limits.
