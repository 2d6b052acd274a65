# W2571: a plain restart of the called proxy raises `bad_records_total`, the alarm for tampering

**Found by** a model testing the clients and the proxy.

**Promise.** PXY18. `docs/proxy.md` says to alert on any rise of that counter.

**Takes.** A restart of the called proxy, while programs connect.

**Steps.** Make 50 connections a second, and restart the called proxy with SIGTERM. Read its metrics 3 s later.

- Expected: 0, since no record was altered, replayed or reflected.
- Got: 1 to 13. The log says "a record is under a key that this end lacks, or that its sender had left".

**How often.** 9 of 10 restarts. The script pauses the node to widen the moment, and showed it in both its runs. The control, with no restart, holds.

**Cause.** By reading. The caller's first message makes its session known again, with an empty ring. Until the next round ends, the caller still seals each `open` record under its old key. `Inbound::serve` in `crates/proxy/src/inbound.rs` passes that `UnknownKey` to `Counts::note`.

**Fix.** An unknown key in a connection's first record counts only as a refusal.

**Test.** `a_restart_of_the_called_proxy_is_not_taken_for_tampering`, in `crates/keybraid/tests/proxy/faults.rs`.
