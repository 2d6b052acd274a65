# A2: a handshake that straddles a revocation is served for good

**Found by** a model testing access control.

**How it showed.** A caller sent its hello, waited while a CRL or its CA's revocation came in, and finished the handshake. It got keys for as long as it stayed.

**Cause.** Trust was checked at the handshake, by the trust of its beginning, and in one sweep that missed unfinished handshakes.

**Fix.** The server asks for each caller's standing after its handshake, and again before its first request after any change. The sweep now only closes idle connections. The link simulator uses the same server, and a peer's connection is checked as it opens.

**Cost.** A second check of the chain for each handshake, with its signatures remembered, and one for each connection after a change.

**Test.** `a_handshake_that_straddles_a_revocation_gains_nothing` in `crates/keybraid/tests/processes/certificates/standing.rs`, and `a_caller_that_loses_its_standing_gets_nothing_more_before_any_connection_is_closed` in `crates/site/https/tests/server.rs`.
