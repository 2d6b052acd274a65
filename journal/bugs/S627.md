# S627: calls that a slow peer refused fill the quota beyond a gateway, and stop the pair for an hour

**Closed.** A pair whose quota has been full for 10 s gets room for one batch: its latest pads leave the quota, and can still be collected. The slave then passes the rest by collecting a new key. The bound of ten quotas for a master still holds. No key is voided for being unseen, since a master may have had it. The core's [overdraft](../decisions/quota-overdraft.md) has since replaced this.

**Found by** a model checking a record of clients' calls.

**How it showed.** The peer's syncs take 60 ms for 30 s, so each `enc_keys` is refused as `peer_unreachable` (P530). Its key still crosses, and waits for a slave that never hears its ID.
Once 10,000 have, the far gateway gets `quota` for every pad. No later key can cross, so the slave can pass none. The pair was still refused 90 s after the disks had recovered, and by the code stays so until those keys expire. The master is told `peer_unreachable`.

**Trigger.** Both networks run Keybraid, with default settings. Each call has a new token, and a refused one is not retried until it succeeds. The script takes 79 batches of 128. Single keys take 10,000 calls, or fewer with a lower `quota_keys`.

**Promises broken.** B11 and SVC33, and SVC11 for the reason. It is S54 again, across a gateway.

**Cause,** at `39c58c8e`. For a call with a token, `decide_across` (`crates/site/node/src/key_service/crossing.rs:79-80`) tells the core that the reply was written, so the keys are never unseen. `see_through` (`crates/site/gateway/src/export.rs:140-141`) never voids a key that may repeat. So nothing gives up keys that no master has had.
At the far gateway each is an issued pad (`import.rs`, `hide`), which counts until a later one is collected (`crates/site/core/src/stock/ledger/pairs.rs`, `has_room`).

**The same mistake elsewhere.** By the code: a void drops only the row (`book.rs`, `Change::Void`), and leaves its pad issued. So a peer that sends and voids 10,000 keys stops the pair in the same way. Keybraid does that for plain calls while acknowledgements are lost. The voided pads also stay on both disks.

**Cost.** A peer can pass a pair's quota by 128 keys in each 10 s.

**Tests.** `keys_that_no_master_has_had_do_not_stop_their_pair`, in `crates/keybraid/tests/processes/gateway/ending.rs`.
