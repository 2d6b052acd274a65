# K664: one ID, with its bytes, goes to two pairs through one gateway

**Closed.** Each gateway has a [register](../decisions/gateway-register.md) of IDs at a few fixed nodes. A key gets 503 while too few of them can say that its ID is new. What follows is the history up to release 0.4.0, whose marks still apply until `finalise`.

**Found by** a model testing gateways.

**How it showed.** The peer sends a key for Zoe and Alice, and then the same ID and bytes for Zoe and Bob. Both get `relayed`. Alice and Bob each collect the same key, with no mark of a repeat, so each can read the other's traffic. `audit verify` exits with 0.

**Trigger.** A peer that repeats an ID for another pair. It need not be hostile: we refuse several targets in one call with 503, and one call for each target is the obvious fallback.

**Promise.** The brief: "Each key ID goes to exactly one pair", and no key bit is used twice. README.md states it with no exception for gateways. docs/gateways.md lists what a peer can break, and for reuse names only "old bytes under a *new* ID". docs/storage.md:85: `verify` "checks that no ID went to two pairs".

**Cause,** at `39c58c8e`. crates/site/gateway/src/book.rs:30, `UNIQUE (master, slave, id)`, and the look-up by pair in import.rs:70. The unit test at the end of book.rs demands this. `verify` sees only the pads' IDs, not those in `imported` events.

**The same mistake elsewhere.** Read, not run: a peer can send back, for any of its pairs, a key that we have exported, or name an ID that one of our own pairs has.

**Fix.** Every book looks an ID up across all pairs, and the IDs that it has exported too. One that another pair has had gets `failed`.
That missed two gateways with different homes, a machine that was cut off at the time, and two calls at once to a gateway's two machines. So a gateway now takes a [census](../decisions/gateway-census.md) of the other books, and marks the key if too few answer.

**Not covered.** [No design](../decisions/gateway-census.md#what-no-design-can-do) refuses the rest and still serves through a split. An ID that we exported is caught only while a machine that has it answers. `audit verify` does not compare `imported` and `exported` events.

**Tried: 503 in place of the mark**. The second pair is then refused. But so is every new key, once a gateway and a slave's node have each lost one of their two machines: `keys_cross_while_one_machine_of_each_site_is_dead` failed in 4 of 4 runs. That is an ordinary fault with an honest peer, so the patch was not kept.

**Cost.** One more index. With several gateway machines, two more errands to each for a peer's call. While a census falls short, every peer's keys are marked, and its first calls wait for up to 0.5 s.

**Tests.** `crates/site/gateway/src/search/repeats.rs`, `it_finds_k664` and `it_finds_k664_after_a_lost_disk`, whose judge no longer excuses a marked key. `crates/keybraid/tests/processes/gateway/repeats.rs`, and `bugs/cases/k664_one_id_through_two_gateways.py`.
