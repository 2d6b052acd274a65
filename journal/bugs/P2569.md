# P2569: a caller that no `[[inbound]]` lists waits 15 s, and the called proxy logs nothing

**Found by** a model testing the clients and the proxy.

**Promise.** PXY8: a connection that is refused is reset at once, and both logs say why.

**Takes.** Plain use: a name is missing from `peers`, or is mistyped there.

**Steps.** Bob's file lists only Carol. Connect through Alice's proxy.

- Expected: a reset at once, and the reason in both logs.
- Got: a reset after 15 s. Bob's log has only its first line. Alice's says "it hung up: it has ended, or has no tunnel with this peer", and then that the proxy "is silent".

**How often.** 2 of 2. The control, in which Alice is listed for another service and is refused too, holds.

**Cause.** By reading. `Inbound::welcome` in `crates/proxy/src/inbound.rs` drops an unlisted caller with a message at the level `debug`, and tells it nothing. `Pair::open` then takes the other proxy to be away.

**Fix.** The called proxy warns once for each such name, and keeps the line for a second to refuse its `Ask`. While that refusal is fresh, the caller resets new connections at once and logs why.

**Test.** `both_logs_say_that_a_caller_is_not_listed`, in `crates/keybraid/tests/proxy/faults.rs`.
