# L2562: after a dead connection, the Java client loses its last key in an `abort` or a crash

**Found by** a model testing the clients and the proxy.

**Promises.** CLI26 (after `abort`, the last keys can be collected again), CLI23 (as the Rust client does).

**Takes.** One ordinary fault: a kept connection dies silently, as when a firewall forgets it. The application then fails to save the key.

**Steps.**
1. Bob's client has a kept connection, which stops passing bytes.
2. `collectKey` times out after 2 s, and gets the key on a new connection.
3. Bob makes no other call. After 1.5 s he calls `abort`, or is killed.
4. A new client asks for the ID.

Expected: the key, marked as a possible repeat, as the Rust and Python clients get. Got: 400. Alice has the key, and Bob never can.

**How often.** 3 of 3 (two with `abort`, one with a kill). With a live connection it holds.

**Cause.** By reading; the timing fits. `Machine.send` in `java/src/main/java/keybraid/Machine.java` gives the abandoned try `FINISH_WITHIN`, and then calls `giveUp`. That takes every idle connection and sends `Request.NOTHING` on each. By then the retry's connection is idle, so the node takes its reply for read, one second after the caller got the key.

**Fix.** A failed try parts only with the connections that have lain idle since before it began. One that has served a call since is sound, and its caller may not have saved that call's keys.

**Test.** `test_a_crash_leaves_the_last_key_after_a_connection_has_died_in_silence`, in `crates/client/tests/suite/test_clients.py`.
