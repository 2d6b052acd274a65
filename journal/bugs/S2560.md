# S2560: one byte of TCP urgent data stalls a stream through the proxy, and is itself lost

**Found by** a model testing the clients and the proxy.

**Promises.** PXY1 (an unchanged program's connections), B9.

**Takes.** Plain use, by a program that sends urgent data (`MSG_OOB`, or Java's `sendUrgentData`).

**Steps.** Through two proxies, send `before!` with `MSG_OOB`, then `after`, and wait for an answer.

- Expected, as with no proxy: the reader gets `beforeafter`, or `before!after` with `SO_OOBINLINE`.
- Got: only `before`. The ordinary bytes `after` wait in the first proxy's socket, through heartbeats and new keys, until the sender sends more or closes. A sender that awaits a reply hangs, with no error.
- The `!` never comes. A reader with `SO_OOBINLINE` gets `beforeafter` and then an orderly close.

**How often.** 15 of 15 through the proxy stalled or lost the byte, and 0 of 10 direct connections. The control, with no urgent byte, holds.

**Cause.** `Sender::forward` in `crates/proxy/src/stream.rs` reads through `wire::poll_read`. The kernel ends a read at the urgent mark. Tokio takes a short read for an empty socket, clears its readiness, and no new event comes. The socket lacks `SO_OOBINLINE`, so the kernel skips the byte. By reading; it fits what was seen.

**Fix.** The socket takes urgent data in line, and the proxy looks at its state before each read. A read that passes the mark began with the urgent byte, which goes as a record of a new kind and is written as urgent again. Passing it as ordinary data would spoil the stream of a reader that skips it.

**Cost.** One `poll` for each read from a program. A proxy of 0.5.0 resets a connection that brings it such a record.

**Test.** `an_urgent_byte_arrives_as_urgent_and_holds_up_nothing`, in `crates/keybraid/tests/proxy/faults.rs`.
