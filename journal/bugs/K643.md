# K643: an IPsec session from before the agent goes on carrying the tunnel, with no PPK

The same bug as [K740](K740.md), whose page says where it stands.

**Found by** a model testing the clients.

**What happens.** An operator has a running tunnel, takes its connection out of `swanctl.conf` at both ends, reloads, and starts the agents. Unloading a connection does not end its session. The agents bring up their own beside it, and report `keyed 1`. When the old session next rekeys its child, that becomes the newest, and carries all the traffic until the agents' next key. No key from the network protects it, and nothing says so. The old session renews itself for good, so this comes back at each of its rekeys: hourly by default, and every 10 s in the script.

**Trigger.** No fault. The manual's own steps, on a tunnel that is in use and has no `start_action = start`.

**Promise broken.** The brief's "never silently hands out weaker material" (B10). docs/tunnels.md, that the tunnel is under a new key every `interval_s` (TUN1), and the meaning of `keyed` (TUN21).

**Cause.** `settle` and `audit` see only sessions named `NAME@MARK` (crates/tunnel/src/devices/ipsec.rs:238, 322 and 346). The firewall's lease passes whatever any session takes (firewall.rs, `rt ipsec exists accept` and `oifname "ipsec0" accept`).

**The same mistake elsewhere.** From reading: a connection that is left in `swanctl.conf` by mistake, and the sessions of a tunnel that was renamed in `tunnel.toml`. All IPsec tunnels share one lease, so while another tunnel is keyed, such a session should also carry traffic past `max_age_s`, and for a revoked peer (TUN16, TUN20).

**Fix to try.** Read each child's selectors from `list-sas`. In `settle` and `audit`, end every session that is no tunnel's `NAME@MARK` and has a child that overlaps this tunnel's. Or refuse to key the tunnel while there is one, and say why.

**Runs.** 2 of 2: 24 and 27 of 40 pings passed with no PPK. The control, where the old connection had no session, holds.
