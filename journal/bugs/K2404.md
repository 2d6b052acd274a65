# K2404: a peer's key that comes to both of a gateway's machines at once can be collected under two tokens

Both go to the same slave, and the second is marked as a possible repeat. `docs/api.md` says that only a call with the first token gets the key.

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md). One of 30 such keys came twice.

**Cause.** Each machine takes the key in under a pad of its own, and a token closes only its pad. `Chapter::merge` (`crates/site/gateway/src/book/changes.rs`) takes the other machine's claim, but keeps its own pad.

**Fix.** A machine that hears of the other's claim adopts the claimed pad, and notes the twin.

**Cost.** None on a call's path. Two calls with different tokens that reach the two machines before either has heard of the other's claim both get the key, marked as a possible repeat. The unused pad waits out its lifetime, as before.

**Test.** `a_key_that_comes_to_both_machines_at_once_leaves_under_one_token` in `crates/site/gateway/src/search/shortfalls.rs`, which was an expected failure.
