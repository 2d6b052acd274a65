# W5: after a lost disk, a master's retry gets new keys

**Found by** a model that recorded clients' requests and checked them against the promises. **Open, and not attempted.**

**How it shows.** A master's node loses its disk between an `enc_keys` call and the retry under the same `Idempotency-Key`. The retry gets other keys. No key is lost or used twice, but the first ones are wasted.

**Cause.** The master's token is only on its own node's disk, so the keys that are restored come without it.

**Fix to try.** Store the token at the slave's node before replying, and send it back with the key. After a lost disk, answer calls that have a token with `catching_up` until that stock is restored. Each such call would cost a second sync.

**Test.** `a_masters_retry_gets_the_same_key_after_its_node_has_lost_its_disk` in `crates/keybraid/tests/processes/open_bugs.rs`, which is expected to fail.
