# W47: a standby listed a served pair as going without

**Found by** a model testing the clients. The fix of [W28](W28.md) caused it.

**How it showed.** After two stalls 45 s apart, a standby still listed a pair that its partner had served for 70 s, and `status` exited with 1.

**Cause.** A machine did not hear whom its partner served. It guessed from the time between refusals, which also dropped after 15 s a pair that nobody had served.

**Fix.** Both machines store an audit entry for each key that either hands out. Each now reads those as they are committed, and as it copies those that it missed. The guess is gone, and no message was added.

**Cost.** While any pair is listed, a lookup for each entry. A machine that is cut off from its partner lists the pairs that it refused until it is back, or for 10 minutes.
A retry that is answered again under its `Idempotency-Key` makes no entry, so the other machine learns only from the pair's next key.

**Tests.** `monitoring::each_machine_lists_a_refused_pair_until_either_has_served_it`, and `only_a_key_from_since_the_refusal_…` in `crates/site/node/src/refused.rs`.
