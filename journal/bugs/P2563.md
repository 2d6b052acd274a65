# P2563: one dead handshake shuts the Java client out of a healthy node for 10 s

**Found by** a model testing the clients and the proxy.

**Promise.** CLI23: it retries as the Rust client does.

**Takes.** One ordinary fault: a connection is accepted, and then passes nothing. The client has one URL.

**Steps.** A relay before the node drops the bytes of the first connection, and passes all others. Call `newKey` with the default deadline.

- Expected: served after 2 s on a second connection, as the Rust and Python clients are.
- Got: `NoAnswerException` after 5 s. The next call also fails after 5 s. The client made no second connection in those 10 s.

**How often.** 3 of 3. The control, with no dead connection, holds.

**Cause.** By reading; the count of connections fits. `Machine.borrow` in `java/src/main/java/keybraid/Machine.java` dials only if `dialling < waiting.size()`. The first try leaves at its timeout, but its dial still counts until `Connection.HANDSHAKE_LIMIT_MS`, which is twice the deadline. So every later try waits for the dead dial. The Rust client drops a dial with its try.

**Fix.** No call waits for a dial that is over 1.5 s old, and the spare machine is dialled again beside such a one.

**Test.** `test_a_dead_handshake_holds_up_only_one_try`, in `crates/client/tests/suite/test_clients.py`.
