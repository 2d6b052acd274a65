# The fixes of gateways and tools after 0.4.0

A model that wrote none of them tested these on real processes, on a busy host. So no delay was judged. It then wrote the four fixes below, which nobody else has reviewed.

| Found | Kind | Now |
|---|---|---|
| [K1741](../bugs/K1741.md) | One ID for two pairs | Fixed |
| [K1744](../bugs/K1744.md) | Traffic in clear | Fixed |
| [A1746](../bugs/A1746.md) | A revoked name's key lives on | Fixed |
| [S1740](../bugs/S1740.md) | A new link stops peers' keys | Fixed |
| [S1742](../bugs/S1742.md), [S1743](../bugs/S1743.md) | A silent keeper stops peers' keys | Open |
| [S1745](../bugs/S1745.md) | Two ends print different subnets | Open |
| [L1747](../bugs/L1747.md) | A reserve is lost, as in 0.4.0 | Open |

## What held

Each ran once. Only the second row and the last ran with those fixes.

| Tried | Result |
|---|---|
| Two gateways with standbys and mock peers that send each other's IDs, also at once. 12 faults: 5 takeovers just after a standby joined (2 with its book deleted), 2 of `take-over`, a second copy, a new link, a pause, a hand-over and a blackout. | Of 537 IDs none went to two pairs, and all were collected. Service came back each time. |
| Two networks, both ways, with tokens. 9 takeovers just after a standby joined, a new link, and a second gateway enrolled with no peer. | 1,391 keys matched, and 411 retries got the same key |
| 0.4.0 with a gateway, a standby, approvals and a guarantee with recovery nodes, upgraded and finalised | `finalise` refused while a node was down. Then 8 earlier IDs were barred to another pair, and 3 recoveries were booked. |
| Retiring a stopped gateway, and one under approvals | Refused until the void was acknowledged. The key was then dead abroad. |
| Guarantees beside a flood, with recovery for the master, the slave, both, each other's site, and within a site. `evacuate`, `--back`, and two sites lost in turn. | 330 of 330 rekeys |
| Six devices: a true count, one stale for 10 or 30 s, one capped, one always 0, and a small store | 300 of 300 rekeys, and no false alarm. A cut showed within about 20, 40 and 60 s for a true and the stale counts. Behind the capped count and 0, a backlog hid it for all 80 s. |
| A reserve locked for 175 s | 170 of 170 rekeys. Idle, the link drew a hundredth of its rate. |
| `trust-ca` with and without `--id`, 300 CAs with long names, and a change of CA (A791, S1480, S1483) | As documented |
| `--check` on 200 random layouts of two or three tunnels | The printed children had exactly the first layout's packets, and passed |

A full link drew 18 to 34% of the rate from a device whose count is stale, capped or 0. The manual says a fifth.

## Not tried

- Recovery of a gateway's own applications, and a pair with each other's site as recovery node while its slave is the one recovered.
- A recovery after the upgrade, going back before `finalise`, and `finalise` under load.
- Old snapshots of a keeper's disk, and cut lines between keepers.
- WireGuard's refusals, the kernel's ESP, and sessions on the printed layouts beyond K1282's scripts.
