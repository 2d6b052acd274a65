# S627: calls that a slow peer refused fill the quota beyond a gateway, and stop the pair for an hour

**Known issue.** Calls that a slow peer refused fill the quota beyond a gateway, and stop the pair for an hour.

**Found by** a model checking a record of clients' calls.

**What happens.** The peer's syncs take 60 ms for 30 s, so each `enc_keys` is refused as `peer_unreachable` (P530). Its key still crosses, and waits for a slave that never hears its ID.
Once 10,000 have, the far gateway gets `quota` for every pad. No later key can cross, so the slave can pass none. The pair was still refused 90 s after the disks had recovered, and by the code stays so until those keys expire. The master is told `peer_unreachable`.

**Trigger.** Both networks run Keybraid, with default settings. Each call has a new token, and a refused one is not retried until it succeeds. The script takes 79 batches of 128. Single keys take 10,000 calls, or fewer with a lower `quota_keys`.

**Promises broken.** B11 and SVC33, and SVC11 for the reason. It is S54 again, across a gateway.

**Cause.** For a call with a token, `decide_across` (`crates/site/node/src/key_service/crossing.rs:79-80`) tells the core that the reply was written, so the keys are never unseen. `see_through` (`crates/site/gateway/src/export.rs:140-141`) never voids a key that may repeat. So nothing gives up keys that no master has had.
At the far gateway each is an issued pad (`import.rs`, `hide`), which counts until a later one is collected (`crates/site/core/src/stock/ledger/pairs.rs`, `has_room`).

**The same mistake elsewhere.** By the code: a void drops only the row (`book.rs`, `Change::Void`), and leaves its pad issued. So a peer that sends and voids 10,000 keys stops the pair in the same way. Keybraid does that for plain calls while acknowledgements are lost. The voided pads also stay on both disks.

**Fix to try.** Have a void finish its pad, or at least pass it. Have the master's node ask its gateway to void a token's keys that no reply has carried after 10 s, once the core has withdrawn them as unseen.
A simpler cure that needs no peer: do not hold a foreign master to the pair's quota of awaited keys, but only to the bound of ten quotas, and let one batch through every few seconds past that, so that the slave can pass the rest.

**Runs.** 2 of 2. The control, with quick disks, held.
