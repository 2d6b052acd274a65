# A11: strangers' hellos keep all new callers out

**Found by** a model testing access control.

**How it showed.** One address replayed a TLS hello on new connections, and honest callers got no answer. Idle connections did the same at the monitor port.

**Cause.** All strangers shared one queue and one set of places, of which the oldest was dropped.

**Fix.** Addresses take turns at handshakes, and only the address with the most places loses one. All three ports use the same code.

**Test.** `stalled_handshakes_from_one_address_do_not_end_one_from_another` in `crates/site/https/tests/server.rs`, and `a_rush_from_one_address_does_not_bury_a_caller_from_another` in `crates/site/https/src/door.rs`.
