# W89: a retry gets new keys if the slave's node has erased the first for a revocation that the master's has not heard of

**Found by** a model running fresh seeds of the fault search, in seed 2199993257707. It has not been shown on real processes.

**How it showed.** A master got keys under an `Idempotency-Key`, and its slave was then revoked. The retry, 0.7 s after the call, got other keys. The master's node had not restarted, and did not yet know of the revocation.

**Cause.** The slave's node had just started, and could not tell its disk from an old one. Such a node drops a revoked key and leaves its end to the source, with the same `Dropped` as for a lifetime that is over.
The source took the keys as expired, and forgets an expired key's token at once, and not 3 s later.

**Harm.** No usable key is lost. Both sets of keys are the revoked holder's, so neither can be collected at a node that knows of the revocation. The retry should have had the same keys or a refusal.

**Fix.** A token outlives its keys by 3 s, however they end. If they expired, their bytes go at once and the retry gets `catching_up`.

**Test.** `a_revocation_that_only_the_slaves_node_knows_of_gives_no_retry_new_keys` in `scripted/delivery/retried.rs`.
