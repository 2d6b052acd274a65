# P2502: after a recovery and a move, a retry for a key within the lost site gets only `catching_up`

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** RTY16, RTY3, OPS8: after a move, a retry gets the same keys. REC3 excepts only different recovery nodes. Also in 0.4.0.

**Takes** one lost site, and a move.

**Steps.** Alice and Anna are at `west`, with recovery node `east`. Alice takes a key with a token. Kill `west`, wait for `recovered`, evacuate it and retire it. Move both to a third node. Every command exits with 0. Alice retries.

**Expected** the same key. **Got** `catching_up` for all of 30 s. New tokens are served, and Anna then collects that key at the same node.

**How often.** 3 of 3. Without the move, 0 of 3. It also showed with only the master moved (3 of 3), only the slave (2 of 2), and without the retirement.

L821's page accepts this for a moved slave, but neither the manual nor the known issues say so.

**Cause,** by reading. `Stocks::salvage` (`stock/moved/salvage.rs`) rebuilds a wrap only where this node is both the slave's home and the deed's heir. Elsewhere it asks the lost site. It never uses a handed-on `Heirloom`, as `awaits_heirloom` does.

**Fix.** Where the slave lives at the master's node, seek the heirloom and rebuild it. Otherwise fetch the key from the slave's home. Or state the limit in `docs/recovery.md`.

**Test.** `bugs/cases/p2502_retry_after_a_recovery_and_a_move.py`.
