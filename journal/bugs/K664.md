# K664: one ID, with its bytes, goes to two pairs through one gateway

**Known issue.** One ID, with its bytes, goes to two pairs through one gateway.

**Found by** a model testing gateways.

**What happens.** The peer sends a key for Zoe and Alice, and then the same ID and bytes for Zoe and Bob. Both get `relayed`. Alice and Bob each collect the same key, with no mark of a repeat, so each can read the other's traffic. `audit verify` exits with 0.

**Trigger.** A peer that repeats an ID for another pair. It need not be hostile: we refuse several targets in one call with 503, and one call for each target is the obvious fallback.

**Promise.** The brief: "Each key ID goes to exactly one pair", and no key bit is used twice. README.md states it with no exception for gateways. docs/gateways.md lists what a peer can break, and for reuse names only "old bytes under a *new* ID". docs/storage.md:85: `verify` "checks that no ID went to two pairs".

**Cause.** crates/site/gateway/src/book.rs:30, `UNIQUE (master, slave, id)`, and the look-up by pair in import.rs:70. The unit test at the end of book.rs demands this. `verify` sees only the pads' IDs, not those in `imported` events.

**The same mistake elsewhere.** Read, not run: a peer can send back, for any of its pairs, a key that we have exported, or name an ID that one of our own pairs has.

**Fix to try.** Index the book by ID. Answer `failed` or 400 for an ID that any holder has for another pair, or that this gateway has exported. Have `verify` read `imported` and `exported` events too.

**Runs.** `bugs/cases/k664_one_id_to_two_pairs.py`, on release programs of 39c58c8e. `one_call_for_each_target` showed it in 2 of 2, and its control held in 1 of 1.
