# P3022: a dead key gets `catching_up` for good if its ID is from the master's recovery node

**Found by** a model checking a record of clients.

**Promise broken.** SVC6 and SVC33. A key from before a revocation should get 400, so that its slave stops trying.

**Takes** no fault. It also follows from the manual's steps for a leaked key, once the master has been recovered or evacuated to its recovery node: `revoke`, and `enrol` on the same terms.

**Steps.**

1. Alice gets a key for Bob at `north`.
2. `revoke alice`, and then `enrol alice --node west --recovery north`.
3. Bob asks for the key.

**Expected** 400. **Got** `catching_up` for as long as he asks: 15 s in the script, and 85 s in a record, through a restart of his node. Every node is healthy.

**How often.** 2 of 2, and in 5 other stagings. **Control:** with `--recovery south` he gets 400.

**Cause.** In `KeyService::decide` (`crates/site/node/src/key_service/mod.rs`), an ID from the master's recovery node gets `catching_up` unless that node is among her homes, since "this machine has yet to hear that the master's home is lost". Nothing ends that wait when no recovery has taken place, and `is_home` leaves out revoked stays.

**Fix.** Such an ID is judged as any other, and its final answer already waits for the node that it names. Each machine now tells of the recoveries in force ahead of that node's answer. The call gets `catching_up` only if some machine has told of one that covers the master, confirmed or not. This also mends another pair's key and a mistyped ID.

**Cost.** While a recovery is in force, one more message goes with each answer about editions. A recovery node of release 0.5.0 tells of it only as it connects or learns, so an answer on a new connection could come just ahead of that, and a good key would get a final refusal. So until `finalise` such an ID gets `catching_up`, as it did in 0.5.0.

**Test.** `bugs/cases/p3022_dead_key_from_a_recovery_node.py`.
