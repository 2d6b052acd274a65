# P2630: a machine whose token is away passes `/servingz`, so the balancer sends it every new connection and each one fails

**Known issue.** No fix has landed.

**Found by** a model testing the operator's tools.

**Promise.** TRL26 (`/servingz` is 200 while it answers calls), and DSK35 (both machines at one address, through the example HAProxy file).

**Takes.** One ordinary fault: the first machine loses its HSM. The second machine is sound.

**Steps.** Move `west`'s key into a token, and run `examples/haproxy.cfg` in front of `west` and its standby. Hang that token. Three seconds after `hsm-down`, make five calls through the balancer, each on a new connection.

**Expected.** The standby answers them, as it does if `west` is killed.

**Got.** All five fail in the handshake, and `/servingz` gives 200. A call straight to the standby is served. The recipe makes the second machine a backup, so an application that reconnects gets no key while the token is away.

**How often.** 3 of 3. The control, which kills `west`, passes.

**Cause, traced.** `SERVING_PATH` in `crates/site/node/src/api/monitor.rs` goes by `is_serving`, which ignores `TokenWatch` (`custody.rs`).

**Fix.** Fail `/servingz` while the token that signs handshakes is down, but not for one that only wraps. The recipe's `on-marked-down shutdown-sessions` would then close good connections. If the machines share a token that is worse, so fail it only while the partner's works.

**Elsewhere.** `/readyz` and `/syncedz` give 200 too, so by reading Kubernetes may evict the sound partner.

**Test.** `bugs/cases/p2630_balancer_keeps_a_machine_without_its_token.py`.
