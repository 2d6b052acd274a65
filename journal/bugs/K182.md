# K182: a WireGuard tunnel outlives its key once both agents are stopped

**Known issue.** With both agents stopped, a WireGuard tunnel goes on under its last key. So does an IPsec tunnel, if both died in the middle of a rekey.

**Found by** the model that wrote the tunnel agent. **Open.**

**Cause.** WireGuard's pre-shared key has no lifetime. strongSwan can authenticate again while both ends still have the PPK loaded.

| Considered | Why not |
|---|---|
| Take the key out after each handshake, so that the session ends in 180 s | An agent that is down for a minute would then end every tunnel |
| A firewall lease for each peer | It has to mirror WireGuard's longest-prefix match of `AllowedIPs`, which the operator may change at any time |
| Stop the tunnels when the agent is told to end | Each restart would interrupt them, and a crash is not covered |

**Test.** `bugs/cases/k182_wireguard_unguarded.py`, for WireGuard.
