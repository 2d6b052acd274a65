# P2561: new connections are reset, not kept waiting, while only the called proxy lacks a key

**Found by** a model testing the clients and the proxy.

**Promise.** PXY4: old and new connections wait, and go on with the next key; the lower of the two ends' `max_age_s` holds.

**Takes.** One fault (no keys for a while), and a caller whose `max_age_s` is well over the default.

**Steps.** The caller has `max_age_s = 120`, and the called end the default. Pause the master's node. Once the called end logs "paused", connect.

- Expected: it waits, and goes on when the node is back.
- Got: a reset after 20 s, with both proxies running and talking. The caller logs "the other proxy has closed it", and its `keyed` stays 1.

It also shows with 120 at both ends, if the called proxy restarts during the lack of keys: a reset after 15 s.

**How often.** 4 of 4. Both controls, with the default age at both ends, hold.

**Cause.** Traced by the logs. `Pair::open` in `crates/proxy/src/outbound.rs` extends its deadline only while its own ring has no key in force. The called end (`Inbound::open`) waits for a key inside the 10 s of `OPENING`, or finds the record's key unknown, and drops the connection. The caller counts that as a proxy that is away.

**Fix.** The caller's patience does not run while its newest key is older than the least `max_age_s` that a file could have, and the other proxy is heard.

**Test.** `a_new_connection_waits_while_only_the_called_end_lacks_a_key`, in `crates/keybraid/tests/proxy/faults.rs`.
