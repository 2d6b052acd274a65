# L653: a retry under the same token gets 400 if its IDs are in another order

**Found by** a model testing the clients.

**What happens.** Bob asks for keys A and B with an `Idempotency-Key`, drops the reply, and asks again on that connection with the same value, for B and A. He gets a final 400, while Alice has both keys.

**Trigger.** No fault. A client that builds each request from a set or a map, whose order can change.

**Promise broken.** docs/api.md: a key that was read under an `Idempotency-Key` goes to "a call with that value", and a slave that sends one loses no key by dropping a reply (RTY4, RTY6). The manual does not say that a retry must list its IDs alike.

**Cause.** The stored token is a hash of the header and of the IDs in the order given (crates/site/node/src/key_service/call.rs:82), although its comment says that "a retry may be worded otherwise".

**The same mistake elsewhere.** From reading: a retry for a part of the batch. Our clients also look up a cancelled collection by its IDs in order (crates/client/src/tokens.rs, and `Abandoned` in crates/python/src/lib.rs), where the manual asks only for "the same IDs" (CLI6).

**Runs.** 2 of 2. The control, with the IDs in the same order, holds.

**Fix.** Half of a collection's token now stands for the header alone (`slaves_token.rs`), so a retry may name its IDs in any order, or only some. The other half is the start of the token of release 0.3.0, which is still used until `finalise`, so a retry is known across an upgrade. Our client lends a failed collection's token to a call for some or all of its IDs ([W955](W955.md)).

**Rejected.** Sorting the IDs leaves a retry for a part. Asking the core twice, once with each token, doubles the wait for a 400 and can turn it into an endless 503.

**Cost.** One more hash for a collection. A token has 64 bits to guess, not 128, by someone who has the slave's certificate.

**Test.** `bugs/cases/l653_retry_with_its_ids_in_another_order.py`, which showed the bug before the fix.
