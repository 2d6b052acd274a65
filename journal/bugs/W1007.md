# W1007: a new recovery node never fetches the tokens of a retired home

**Found by** a model testing the core.

**Promise broken.** At a recovery node "a retry gets the same keys" (`docs/recovery.md`).

**How it showed.** Alice got a key at west under an `Idempotency-Key`. West was lost, and she was recovered at south. The operator followed the manual: `evacuate --stopped`, and `retire-node west`. Her retry at south got the same key.
She was then given north as her recovery node. South stopped 4 s later, with its disk intact, and her retry at north got another key, in 3 runs of 3. It gets the same one if west is not retired.

**Cause.** `Stays::lacking` (`crates/site/core/src/stock/stays.rs`) leaves out stays at retired nodes. So `wanted` does not ask her present home for those tokens, although that has them.

**The same mistake elsewhere.** If south loses its disk after west is retired, her retry there gets another key. That was run once. It is like [L1000](L1000.md), but a refusal by a running node would not prevent it.

**Test.** `bugs/cases/w1007_new_recovery_node_lacks_a_retired_homes_tokens.py`.

**Fix.** A recovery node asks the master's present home for the tokens of retired homes too. That home's own second copy is now at its recorder ([W1021](W1021.md)).

**Cost.** A recovery node fetches and stores those deeds too. It was not timed.
