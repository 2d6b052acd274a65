# S3041: an IPsec tunnel that is taken out of the file drops its subnets' traffic until strongSwan is reloaded

**Found by** a model testing connectors and the operator's tools.

**Promise.** TUN19 and TUN4. `docs/tunnels.md#what-holds` says of a tunnel that is taken out: "Its subnets are no longer guarded."

**Takes.** Plain use.

**Steps.** Run an IPsec tunnel. At both ends, change its `ipsec` table to a `wireguard` table for the same subnets. Run `--check`, which passes, and restart the agents.

**Expected.** Traffic passes by WireGuard, at the latest once the old session has ended.

**Got.** Both agents report `keyed`, and no packet passes. `swanctl --list-pols` still has `office@guard/net, DROP`, whose route in table 220 takes the packets to `ipsec0`.

**Control.** `swanctl --load-all` at both ends unloads the guard, and the tunnel works.

**Cause, traced.** `Ipsec::guard` (`crates/tunnel/src/devices/ipsec.rs`) loads `NAME@guard`, and nothing unloads it. `Agent::run` gives up removed WireGuard peers (`give_up`), and has nothing like that for IPsec.
`journal/reviews/clients-and-connectors.md` lists this as an untried lead. By reading, a renamed tunnel leaves its guard too.

**Also seen, once, with no script.** A removed tunnel's session outlasts `max_age_s`, against TUN27. With `max_age_s = 10`, pings passed at a key age of 15.4 s. `Ipsec::load` adds `GRACE_S` and `OVER_TIME_S` to `reauth_time`. The fix below ends that too.

**Fix.** A record with no WireGuard peer is an IPsec tunnel's, and each such tunnel now has a record from its start. For each that the file no longer has as IPsec, the agent unloads its keys and connections, ends its sessions, and last unloads `NAME@guard`. It goes by the records and does so only once, since another agent may share strongSwan.

**Cost.** A removed tunnel's session ends as the agent starts, and not by `max_age_s`. A tunnel that 0.5.0 ran and never keyed has no record, so its guard still needs `swanctl --load-all`.

**Test.** `bugs/cases/s3041_guard_outlives_its_tunnel.py`, which needs root. It fails without the fix.
