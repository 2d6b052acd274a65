# P2570: a shared Java client fails a call after its kept connections die, since it retries on another dead one

**Found by** a model testing the clients and the proxy.

**Promise.** CLI23: it retries as the Rust client does, and threads can share one.

**Takes.** One ordinary fault: a firewall forgets idle connections. The client has one URL, and two or more kept connections.

**Steps.** Four threads each make a call. A relay then stops passing bytes on those connections, but passes new ones. Call `newKey`.

- Expected: served after 2 s on a new connection. The Python client, which wraps Rust's, took 2.04 s.
- Got: `NoAnswerException` at the deadline of 5 s, with no new connection made.

**How often.** 2 of 2. The control, with live connections, holds.

**Cause.** By reading; the count of connections fits. In `java/src/main/java/keybraid/Machine.java`, `giveUp` clears the idle connections only `FINISH_WITHIN`, a second, after a try has timed out. The next try begins after 10 ms, borrows another dead one, and waits 4 s, past the deadline. Rust's `Pool::ask` clears them as the try is abandoned. Rust also sets a TCP keepalive of 10 s, which keeps a firewall's entry; Java's `Connection` sets none.

**Fix.** The idle connections go as soon as a try is abandoned after 500 ms of silence, as in Rust. Each has a keepalive of 10 s.

**Test.** `test_java_tries_no_second_connection_of_those_that_died_together`, in `crates/client/tests/suite/test_clients.py`.
