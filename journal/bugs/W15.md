# W15: three slips at the interfaces

**Found by** a model testing the clients and connectors.

**How it showed.** SKIP's `/key/` with an empty ID issued a new key. An `extension_optional` that was not a list of objects got 400. A key that SKIP refused was in the trail as delivered.

**Cause.** Empty parts of a path were dropped, optional extensions were parsed as strictly as mandatory ones, and SKIP's refusal came after the core had handed the key over.

**Fix.** An empty ID gets 400, optional items that are not objects are skipped, and the core is told that the caller cannot see the mark ([L21](L21.md)).

**Test.** `an_empty_id_is_not_a_request_for_a_new_key` in `crates/site/node/src/skip.rs`, the table in `crates/site/etsi/tests/calls.rs`, and `crates/lab/sim/tests/scripted/delivery/blind.rs`.
