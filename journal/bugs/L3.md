# L3: a collection that cannot print, or is cancelled, loses its key

**Found by** a model testing the clients and connectors.

**How it showed.** `keybraid key collect > /dev/full` failed, and a second run got 400. A cancelled call of the Rust client could end the same way.

**Cause.** Exiting closed the socket in order, which counts as reading. And a repeated call had a new `Idempotency-Key`, to which the node gives nothing once it takes a reply for read.

**Fix.** The client's sockets always end with a reset, so only `close` or a later call is evidence. A collection keeps its token until a call returns its keys. A token serves one call at a time and is never derived from the ID, or a replay would succeed unmarked.

**Cost.** A program that ends without `close` leaves its last key collectable, as a possible repeat.

**Test.** `a_key_that_cannot_be_printed_can_be_collected_again` in `crates/keybraid/tests/processes/clients.rs`, and `a_collection_keeps_its_token_until_it_has_returned_its_key_and_no_longer` in `crates/client/tests/retries.rs`.
