# K664: one ID, with its bytes, goes to two pairs through one gateway

**Known issue.** A peer that sends one ID for two pairs is caught only by a machine that knows of the first. None does if the two use different gateways and homes, or if the gateway's machine was cut off when the first came and its partner is silent now. If the gateway has lost its disk and the first pair's node is silent, the second pair gets the key marked as a possible repeat.

**Found by** a model testing gateways.

**How it showed.** The peer sends a key for Zoe and Alice, and then the same ID and bytes for Zoe and Bob. Both get `relayed`. Alice and Bob each collect the same key, with no mark of a repeat, so each can read the other's traffic. `audit verify` exits with 0.

**Trigger.** A peer that repeats an ID for another pair. It need not be hostile: we refuse several targets in one call with 503, and one call for each target is the obvious fallback.

**Promise.** The brief: "Each key ID goes to exactly one pair", and no key bit is used twice. README.md states it with no exception for gateways. docs/gateways.md lists what a peer can break, and for reuse names only "old bytes under a *new* ID". docs/storage.md:85: `verify` "checks that no ID went to two pairs".

**Cause,** at `39c58c8e`. crates/site/gateway/src/book.rs:30, `UNIQUE (master, slave, id)`, and the look-up by pair in import.rs:70. The unit test at the end of book.rs demands this. `verify` sees only the pads' IDs, not those in `imported` events.

**The same mistake elsewhere.** Read, not run: a peer can send back, for any of its pairs, a key that we have exported, or name an ID that one of our own pairs has.

**Fix.** Every book looks an ID up across all pairs, and the IDs that it has exported too. One that another pair has had gets `failed`. While a gateway has yet to copy some book of the peer's other pairs, it marks every key that it takes in.

**Not covered.** The remainder needs either an index of every ID across the network, or a gateway that serves no pair until every pair's node has answered. No book can tell that it is not an old copy, so that would stop all of a peer's pairs after any restart beside one dead node. `audit verify` does not yet read `imported` and `exported` events.

**Cost.** One more index. After a gateway's restart, one silent node has all of its peer's keys marked until it returns.

**Tests.** `an_id_that_one_pair_has_had_fails_for_any_other`, in `crates/keybraid/tests/processes/gateway/repeats.rs`. The test after it shows the remainder.
