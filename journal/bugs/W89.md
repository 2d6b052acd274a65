# W89: a retry gets new keys if the slave's node has erased the first for a revocation that the master's has not heard of

**Known issue.** A master's retry can get new keys if its slave has just been revoked, and only the slave's node, newly started, knows. Neither set can be collected there.

**Found by** a model running fresh seeds of the fault search, in seed 2199993257707. It is open, and has not been shown on real processes.

**How it showed.** A master got keys under an `Idempotency-Key`, and its slave was then revoked. The retry, 0.7 s after the call, got other keys. The master's node had not restarted, and did not yet know of the revocation.

**Cause.** The slave's node had just started, and could not tell its disk from an old one. Such a node drops a revoked key and leaves its end to the source, with the same `Dropped` as for a lifetime that is over.
The source took the keys as expired, and forgets an expired key's token at once, and not 3 s later.

**Harm.** No usable key is lost. Both sets of keys are the revoked holder's, so neither can be collected at a node that knows of the revocation. The retry should have had the same keys or a refusal.

**What would mend it.** The source could keep such a token for 3 s, without its keys, and refuse the retry. It was not tried.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs` has the seed.
