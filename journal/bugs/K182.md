# K182: a WireGuard tunnel outlives its key once both agents are stopped

**Found by** the model that wrote the tunnel agent.

**Cause.** WireGuard's pre-shared key has no lifetime. strongSwan can authenticate again while both ends still have the PPK loaded.

**Fix.** The kernel passes a device's traffic, in either direction, only under a lease in the agent's nftables table. That times out with the device's oldest key.
One lease for each device needs no knowledge of its peers, and one look-up for each packet. The price is that its other tunnels stop then too, if the agent is dead.

| Considered | Why not |
|---|---|
| Take the key out after each handshake, so that the session ends in 180 s | An agent that is down for a minute would then end every tunnel |
| A firewall lease for each peer | It has to mirror WireGuard's longest-prefix match of `AllowedIPs`, which the operator may change at any time |
| Stop the tunnels when the agent is told to end | Each restart would interrupt them, and a crash is not covered |

**Test.** `without_agents` in `examples/tunnels/tour.sh`, on both devices.
