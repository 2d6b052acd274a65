# P2569: a caller that no `[[inbound]]` lists waits 15 s, and the called proxy logs nothing

**Known issue.** No fix has landed.

**Found by** a model testing the clients and the proxy.

**Promise.** PXY8: a connection that is refused is reset at once, and both logs say why.

**Takes.** Plain use: a name is missing from `peers`, or is mistyped there.

**Steps.** Bob's file lists only Carol. Connect through Alice's proxy.

- Expected: a reset at once, and the reason in both logs.
- Got: a reset after 15 s. Bob's log has only its first line. Alice's says "it hung up: it has ended, or has no tunnel with this peer", and then that the proxy "is silent".

**How often.** 2 of 2. The control, in which Alice is listed for another service and is refused too, holds.

**Cause.** By reading. `Inbound::welcome` in `crates/proxy/src/inbound.rs` drops an unlisted caller with a message at the level `debug`, and tells it nothing. `Pair::open` then takes the other proxy to be away.

**Fix.** Warn, at a limited rate. Answer the caller's `Ask` with a refusal that `Pair::open` treats as final. By reading, a called proxy that has no room (`room.run`) also closes with no `refuse` record, so its caller tries for 15 s.

**Test.** `bugs/cases/p2569_unlisted_peer_is_not_refused_at_once.py`.
