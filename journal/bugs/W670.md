# W670: an asynchronous void gets 202, and is then neither done nor acknowledged

**Closed.** A void is stored, and tried for up to a second, before its 202. A book applies one even while it catches up. If a holder is silent, the outcome is `failed to void`, and the void is repeated until all have it. The acknowledgement is stored too, and repeated until the peer takes it.

**Found by** a model testing gateways.

**How it showed.** The peer voids a key in the standard's compulsory mode, and gets 202. No acknowledgement ever comes, even once every machine is back. In case 2 the void is recorded nowhere, and the slave later collects the key.

**Trigger.** One machine is down for over 10 s.
1. `while_the_slaves_node_is_down`: the key is dropped, but the peer is never told.
2. `while_the_books_catch_up`: a former home is off after `evacuate --stopped`, so every book is catching up. A recovery gives the same state, for hours.

**Promise.** docs/gateways.md: while a machine catches up, "unknown IDs and voids get 503"; and a void gets `voided` or else `failed to void`, "though an uncollected key is dropped". ETSI GS QKD 020, `ext_keys/void`: "Upon a valid request, for the required asynchronous mode, a KME shall discard keys relating to the provided key IDs and post a call to the specified `ack_callback_url`". It names `failed to void` for a KME that is offline. It tells a peer to try again for a missing acknowledgement of *keys*, not of a void. Keybraid's own gateway takes 202 for the end of a void (export.rs:145).

**Cause,** at `39c58c8e`. crates/site/gateway/src/serve.rs:177-190 answers 202 before any try, and drops the work silently after 10 s. `fates` (holders.rs:150) fails if any holder is silent, and errand.rs:80-84 refuses to apply a void at all while catching up, although only the *verdict* needs the past.

**The same mistake elsewhere.** Read, not run: with one standby down, no void is ever acknowledged. An acknowledgement of keys is dropped after 10 s or at a restart, where the standard says to retry or void backwards. A call that mixes a voided key with new ones gets no acknowledgement for any while a holder is silent (import.rs:130).

**Cost.** The 202 waits for the void and two more commits. Each void is done a second time, before it is struck off.

**Tests.** `a_void_that_was_accepted_is_acknowledged_and_outlives_a_restart`, in `crates/keybraid/tests/processes/gateway/ending.rs`.
