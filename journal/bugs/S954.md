# S954: a gateway's upgraded standby relays no key, which stops the peer's streams

**Closed.** A pad needs no word from the core if any book's row shows it to be young. That is the fix for [P973](P973.md).

**Found by** a model testing upgrades.

**Promise broken.** Machines upgrade one at a time, standbys first, and can run so for as long as you like (`docs/runbooks.md#an-upgrade`). Keys keep flowing.

**How it showed.** Two Keybraid networks run 0.3.0, and the peer's first URL is our gateway's standby. That machine is upgraded, which is the runbook's first step. All 41 rekeys of the next 20 s got `peer_unreachable` abroad, in both of two runs, and `status` exited with 0 in both networks. The peer never turned to the other machine. It ended once the slave's node was upgraded, and came again with a hand-over to a machine that had gone back. With only a restart, or with the active machine's URL first, every rekey was served.

**Cause.** A book of 0.3.0 answers `Put` with rows that have no counts. So `dead_among` doubts even a key that was just taken in (`crates/site/gateway/src/import.rs`), and asks for its pad with `Task::Pads`, which 0.3.0 cannot parse (`pads.rs`). Only an active machine knows pads, so every try fails. A synchronous call gets 503. An asynchronous one gets 202 and no acknowledgement, so a Keybraid peer stays with that machine. Synchronous voids got 503 too. [P973](P973.md) is the same for a repeat.

**Cost.** A synchronous void at an upgraded standby still gets 503 while its active partner runs 0.3.0, which cannot give up the pad. The void is stored, and drops the key from every book.

**Test.** `an_upgraded_standby_relays_keys`, in `crates/site/gateway/src/search/mixed.rs`, with a model of 0.3.0's answers. A script with the real release showed it before the fix, and not after.

**Since 0.4.0.** No later release [runs beside 0.3.0](../decisions/upgrades.md#after-040), so those tests went, with the code that served only for that.
