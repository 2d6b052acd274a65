# K740: an IPsec session from before the agent carries the tunnel's traffic, with no PPK

**Known issue.** An IPsec session from before the agent carries the tunnel's traffic, with no PPK.

**Found by** a model trying what others' public reports describe.

**What happens.** Both agents log "key … is in use" and show `keyed` 1, while 50 of 50 packets leave in an IKE session that has no PPK.

**Trigger.** No fault. A running strongSwan tunnel is given to the agents as docs/tunnels.md says: take the connection out of `swanctl.conf`, reload, start the agents.
Unloading a connection ends none of its sessions (unless it had `start_action = start`), and they go on rekeying for ever. strongSwan sends by the newest child for the selectors.
So each rekey of the old child takes all the traffic until the agent's next key: with default times, up to 120 s in every hour, until strongSwan restarts. The script shortens that hour to 6 s.

**Promise.** The brief's "never silently hands out weaker material" (B10); TUN1 and TUN21. K490 is about WireGuard only.

**Cause.** crates/tunnel/src/devices/ipsec.rs:238, 322 and 353. `settle` and `audit` look only at sessions named `TUNNEL@MARK`, and the firewall passes anything that IPsec takes (firewall.rs, `rt ipsec exists accept`, `oifname "ipsec0" accept`).

**Elsewhere (read, not run).** All IPsec tunnels share one lease. So where both ends have another keyed tunnel, the old session also passes traffic past `max_age_s` (TUN3, TUN16, TUN20). A connection that is left in `swanctl.conf` by mistake does the same.

**Fix to try.** In `settle` and `audit`, read each child's `local-ts` and `remote-ts` from `list-sas`. End any session that is not the agent's and overlaps the tunnel's selectors, or stop the tunnel and name that session.

**Runs.** 3 of 3, and once by hand. The control, which ends the old session first, holds. strongSwan 5.9.8 with ESP in user space.
