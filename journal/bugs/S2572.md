# S2572: when the calling proxy stops, a target with unread input is never reset, and its write hangs

**Found by** a model testing the clients and the proxy.

**Promises.** PXY5 (if a proxy stops, both programs get a reset), B9.

**Takes.** One fault, and a target that has a full buffer of unread input and then writes more than the buffers take.

**Steps.** The client sends ahead until its write blocks. Then do one of these, and start the caller again:

- stop the caller during a shortage;
- stop it with `max_age_s = 4`;
- with default settings, cut it off, kill it, and heal the line after 20 s, as in a loss of power.

The target then writes 32 MiB. Expected: a reset. Got: the write hangs, for 40 s in the script and 240 s in the third case. The connection between the proxies has gone by then, and the called one still counts it.

**How often.** 5 of 5. The controls, with one unread byte, hold.

**Cause.** By reading, in `crates/proxy/src/stream.rs`. Nothing watches the wire. `Sender::forward` waits in `Turn::Paused` for a key, which the dead session never gets. `Receiver::deliver` waits in `write_vectored`, and looks at the wire only between writes. The target reads only after its write, so all three wait for ever.

**Fix.** `Stream::carry` races the whole relay against an error on either socket, and the separate watch is gone. The last bytes then have 10 s, unless the other proxy has gone and no key is in force.

**Test.** `a_target_that_reads_nothing_is_reset_when_the_caller_stops`, in `crates/keybraid/tests/proxy/faults.rs`.
