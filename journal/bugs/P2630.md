# P2630: a machine whose token is away passes `/servingz`, so the balancer sends it every new connection and each one fails

**Found by** a model testing the operator's tools.

**Promise.** TRL26 (`/servingz` is 200 while it answers calls), and DSK35 (both machines at one address, through the example HAProxy file).

**Takes.** One ordinary fault: the first machine loses its HSM. The second machine is sound.

**Steps.** Move `west`'s key into a token, and run `examples/haproxy.cfg` in front of `west` and its standby. Hang that token. Three seconds after `hsm-down`, make five calls through the balancer, each on a new connection.

**Expected.** The standby answers them, as it does if `west` is killed.

**Got.** All five fail in the handshake, and `/servingz` gives 200. A call straight to the standby is served. The recipe makes the second machine a backup, so an application that reconnects gets no key while the token is away.

**How often.** 3 of 3. The control, which kills `west`, passes.

**Cause, traced.** `SERVING_PATH` in `crates/site/node/src/api/monitor.rs` goes by `is_serving`, which ignores `TokenWatch` (`custody.rs`).

**Fix.** While a machine cannot sign, it begins a handshake with its partner every few seconds, and hangs up once the partner has proved its key (`keybraid_tls::knock`). That needs no signature of its own and no new message. It fails `/servingz` if the partner signed, its own token then failed again, and the partner can serve. So two machines that share a token keep their callers, and so does one whose token only wraps.

`/syncedz` fails whenever the machine cannot sign, since it could not rejoin a partner that was restarted.

**Cost.** The recipe closes the machine's good connections, and they open again at the partner. A token that hangs takes up to 8 s to show at `/servingz`, 3 s more than the alarm. On Kubernetes such a pod is not ready.

**Test.** `a_balancer_is_sent_to_the_partner_only_while_that_can_sign`, in `crates/keybraid/tests/processes/hsm/outages.rs`. It fails without the fix.
