# L2565: the end of a reply is lost if its reader has half-closed, and stops reading for some minutes

**Found by** a model testing the clients and the proxy.

**Promise.** PXY7: if a program stops reading, its records wait, for up to 86,400 keys.

**Takes.** Plain use, by a client that calls `shutdown` after its request, as `nc -N` does.

**Steps.** The client sends a request and half-closes. The server sends 300,000 bytes and half-closes. The client begins to read after 400 s.

- Expected: all the bytes, and an orderly close.
- Got: 128,000 bytes, then a reset. The server saw only an orderly close.

**How often.** 5 of 5 (two with a server that closes), with waits of 400 and 700 s. A wait of 130 s holds, and so does the control, in which the client does not half-close. With no proxy it holds if the server keeps its socket, and fails in the same way if the server closes it.

**Cause.** By reading; the times fit. `Stream::carry` in `crates/proxy/src/stream.rs` drops the application's socket as soon as both directions have ended, although the kernel still has unsent bytes. Linux ends such an ownerless socket once its window has stayed shut for some minutes.

**Fix.** The proxy closes its direction only once the kernel has sent every byte, so the socket has an owner for as long as its reader is stopped.

**Test.** `a_connection_is_kept_until_its_reader_has_taken_the_end_of_a_reply`, in `crates/keybraid/tests/proxy/faults.rs`.
