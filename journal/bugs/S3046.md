# S3046: a mistyped mark in one IPsec tunnel passes `--check`, and stops every IPsec tunnel of the machine

**Found by** a model testing connectors and the operator's tools.

**Promise.** TUN4, TUN16 and TUN21.

**Takes.** A slip in `mark_in`, or by reading `mark_out`, and a restart of the agent.

**Steps.** Run two IPsec tunnels, `office` and `lab`. At one end give `lab` a `mark_in` that strongSwan refuses. Run `--check`, which passes, and restart that agent.

**Expected.** `--check` refuses it, or only `lab` stops.

**Got.** 10 s after `lab`'s key reaches `max_age_s`, `office` passes nothing too. It still shows `keyed` 1 and `barred` 0, and the log names only `lab`. With the default times that is ten minutes after the restart.

**Control.** The same slip in `priority` leaves `office` running.

**Cause, traced.** `Ipsec::settle` (`crates/tunnel/src/devices/ipsec.rs`) begins with `self.guard().await?`, and the guard copies the marks. So it fails before it ends the stale session.
`Keeper::carry_out` (`agent.rs`) calls `allow` only after a settle that succeeds. So `lab`'s old expiry stays in the lease that all IPsec tunnels share.

**Fix.** The stale sessions end whether or not the guard loads, and then the tunnel leaves the shared lease. So only the tunnel with the slip stops.

**Left.** `--check` does not judge the values that strongSwan parses. That is [W3483](W3483.md).

**Test.** `bugs/cases/s3046_one_slip_stops_every_ipsec_tunnel.py`.
