# W670: an asynchronous void gets 202, and is then neither done nor acknowledged

**Known issue.** An asynchronous void gets 202, and is then neither done nor acknowledged.

**Found by** a model testing gateways.

**What happens.** The peer voids a key in the standard's compulsory mode, and gets 202. No acknowledgement ever comes, even once every machine is back. In case 2 the void is recorded nowhere, and the slave later collects the key.

**Trigger.** One machine is down for over 10 s.
1. `while_the_slaves_node_is_down`: the key is dropped, but the peer is never told.
2. `while_the_books_catch_up`: a former home is off after `evacuate --stopped`, so every book is catching up. A recovery gives the same state, for hours.

**Promise.** docs/gateways.md: while a machine catches up, "unknown IDs and voids get 503"; and a void gets `voided` or else `failed to void`, "though an uncollected key is dropped". ETSI GS QKD 020, `ext_keys/void`: "Upon a valid request, for the required asynchronous mode, a KME shall discard keys relating to the provided key IDs and post a call to the specified `ack_callback_url`". It names `failed to void` for a KME that is offline. It tells a peer to try again for a missing acknowledgement of *keys*, not of a void. Keybraid's own gateway takes 202 for the end of a void (export.rs:145).

**Cause.** crates/site/gateway/src/serve.rs:177-190 answers 202 before any try, and drops the work silently after 10 s. `fates` (holders.rs:150) fails if any holder is silent, and errand.rs:80-84 refuses to apply a void at all while catching up, although only the *verdict* needs the past.

**The same mistake elsewhere.** Read, not run: with one standby down, no void is ever acknowledged. An acknowledgement of keys is dropped after 10 s or at a restart, where the standard says to retry or void backwards. A call that mixes a voided key with new ones gets no acknowledgement for any while a holder is silent (import.rs:130).

**Fix to try.** Always apply a void, also while catching up (as `Dropped`), and make it durable in the gateway's own book before the 202. If some holder does not answer in time, acknowledge `failed to void`.

**Runs.** `bugs/cases/w670_accepted_void_is_forgotten.py`, on release programs of 39c58c8e. `while_the_slaves_node_is_down` showed it in 2 of 2, and its control held in 1 of 1. `while_the_books_catch_up` showed it in 2 of 2, and its control held in 1 of 1.
