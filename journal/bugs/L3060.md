# L3060: the proxy's new probes reset a connection whose sender has closed in order, and its last bytes are lost

**Found by** a model testing the fixes of the clients, the proxy and pods.

**Promise.** PXY7 (a slow reader's records wait), PXY4 (connections go on with the next key) and PXY1.

**Takes.** Plain use: a program sends and closes, and its bytes take more than about 80 s to be passed on.

**Steps.** The server sends 614,400 bytes and calls `close`. The client reads 4 KiB each second, and never stops.

- Expected, as with no proxy: every byte, and an orderly close.
- Got: 480,256 bytes, and then a reset, in 2 of 2. The server saw no error.

So it is in a pause. With the master's node stopped for 120 s, a client sends six bytes and closes. The server gets none of them, and a reset, in 2 of 2.

**Controls.** The sender only half-closes, and so keeps its socket. Both hold.

**0.5.0** holds in both, as does a direct connection with the slow reader. It is new in 36f4af28.

**Cause, read; the times fit.** `Application::new` (`crates/proxy/src/application.rs`) turns on keepalive, for S2566. The sender's kernel forgets a closed socket after `tcp_fin_timeout`, 60 s, and answers the next probe with a reset. `Stream::carry` takes that for the application's failure, and drops all that waits after `LAST_BYTES`. `outbound::serve` does the same with a connection that is still waiting to open.

**Fix.** A failure after an application's orderly close no longer cuts short what it sent. Once that has gone, the proxy closes its own side in order, and waits for the other proxy with no limit.

**Test.** `bugs/cases/l3060_probe_resets_a_finished_sender.py`.
