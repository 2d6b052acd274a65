# P2561: new connections are reset, not kept waiting, while only the called proxy lacks a key

**Known issue.** No fix has landed.

**Found by** a model testing the clients and the proxy.

**Promise.** PXY4: old and new connections wait, and go on with the next key; the lower of the two ends' `max_age_s` holds.

**Takes.** One fault (no keys for a while), and a caller whose `max_age_s` is well over the default.

**Steps.** The caller has `max_age_s = 120`, and the called end the default. Pause the master's node. Once the called end logs "paused", connect.

- Expected: it waits, and goes on when the node is back.
- Got: a reset after 20 s, with both proxies running and talking. The caller logs "the other proxy has closed it", and its `keyed` stays 1.

It also shows with 120 at both ends, if the called proxy restarts during the lack of keys: a reset after 15 s.

**How often.** 4 of 4. Both controls, with the default age at both ends, hold.

**Cause.** Traced by the logs. `Pair::open` in `crates/proxy/src/outbound.rs` extends its deadline only while its own ring has no key in force. The called end (`Inbound::open`) waits for a key inside the 10 s of `OPENING`, or finds the record's key unknown, and drops the connection. The caller counts that as a proxy that is away.

**Fix.** Let the caller treat `Holding(None)` from the called end as a pause, or have the two ends agree on the lower age. The test `either_end_alone_keeps_to_its_greatest_age` has only an old connection.

**Test.** `bugs/cases/p2561_new_connection_is_reset_in_a_pause.py`.
