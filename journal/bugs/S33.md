# S33: the settlement stream dies if the receiver's node is down at the first key

**Found by** a model testing the fixes to revocation and the server.

**How it showed.** The sender took 5 s of silence for consent, and sent payments. The receiver then objected, and stopped.

**Cause.** [K8](K8.md)'s opening had one answer, which came only once the key had been collected.

**Fix.** The receiver says at once that it has begun, and the sender then waits for its verdict.

**Test.** `the_settlement_sender_pays_nothing_while_its_first_key_is_in_doubt` in `crates/keybraid/tests/processes/clients.rs`.
