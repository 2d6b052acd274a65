# P2502: after a recovery and a move, a retry for a key within the lost site gets only `catching_up`

**Found by** a model testing the core.

**Promise broken.** RTY16, RTY3, OPS8: after a move, a retry gets the same keys. REC3 excepts only different recovery nodes. Also in 0.4.0.

**Takes** one lost site, and a move.

**Steps.** Alice and Anna are at `west`, with recovery node `east`. Alice takes a key with a token. Kill `west`, wait for `recovered`, evacuate it and retire it. Move both to a third node. Every command exits with 0. Alice retries.

**Expected** the same key. **Got** `catching_up` for all of 30 s. New tokens are served, and Anna then collects that key at the same node.

**How often.** 3 of 3. Without the move, 0 of 3. It also showed with only the master moved (3 of 3), only the slave (2 of 2), and without the retirement.

L821's page accepts this for a moved slave, but neither the manual nor the known issues say so.

**Cause,** by reading. `Stocks::salvage` (`stock/moved/salvage.rs`) rebuilds a wrap only where this node is both the slave's home and the deed's heir. Elsewhere it asks the lost site. It never uses a handed-on `Heirloom`, as `awaits_heirloom` does.

**Fix.** If the site is retired, or has been silent for 3 s, the master's home rebuilds the key as the slave's would. The recovery node hands it the wrap if it names the key's token. A keeper sends it the pad if the deposit has a token and names that master. This also serves a pair with two different recovery nodes. [The decision](../decisions/ending-an-estate.md#copies-of-a-wrap) has the options.

**Cost.** The pads cross once more. Until the site is retired, such a retry gets 503 for its first 3 s. A guest that waits for a second call of its slave's is marked as single-path. The recovery node and the keepers must have been upgraded.

**Elsewhere.** A keeper that never got its deposit still holds the retry up ([P3200](P3200.md)).

**Test.** `a_retry_gets_a_lost_sites_key_wherever_its_pair_has_moved` and `so_it_does_if_the_two_have_different_recovery_nodes`, in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
