# The tunnel agent and the Python client, as a new user

A model that had written neither tried them on real processes, in the namespaces of `examples/tunnels/sites.sh`, on four cores of an overloaded machine.
It recorded 20 pings a second, the key in each device twice a second, and every packet that took the wire in clear. It then mended what it found, and ran the trials again at `638a7cab`.
So nobody else has checked those fixes. The trials used keys of 2 to 5 s, and each ran once before and once after, unless it says otherwise.

## What held

| Promise | Trial | Record |
|---|---|---|
| Up through slow lines | 600 ms round trip between the agents and 200 ms to the nodes, on both devices | No ping lost |
| Up through loss, a takeover and crashes | The same with 10% loss each way, both active machines killed, and three crashes of agents | No ping lost, and no stop |
| The ends never stay on different keys | Every trial | WireGuard's differed for at most 5.4 s, during a rekey, while the old session carried the traffic |
| A stale key stops the tunnel, which comes back | The links paused and the stock drained; a peer revoked and enrolled again | It stopped at its age, sent nothing in clear, and came back: 2 s after the links did |
| Unequal settings | 120 and 600 s at one end, 2 and 10 s at the other, each way round | The shorter set the pace, with no stop |
| A peer in trouble delays no other | 40 agents with their own certificates, 10 of them paused, and a takeover | Only those 10 stopped, and all came back within 12 s |
| Far nodes | 150 ms between lone nodes, with WireGuard | No ping lost. Before recorders, no call with an `Idempotency-Key` got a key there. |
| Certificates and IPv6 | IKE over IPv6 with a CA, both families inside; the agents' line over IPv6 | Held, after [S182](../bugs/S182.md) |
| Nothing in clear, after the fix | A host behind a masquerading gateway whose strongSwan is killed | All 5 packets dropped, and its other traffic passed. With `firewall = false`, `examples/ipsec.sh` fails. |
| Python: the same key at both ends, once, with rising IDs | 6 threads and 6 tasks through two takeovers, and 26 other calls, most with bad input | 2,683 keys, all equal, with 764 cancellations and no loss, after [L180](../bugs/L180.md). The slowest pair of calls took 250 ms. |
| Bad files | 23 variants, with a BOM and CRLF | Clear errors, after [W180](../bugs/W180.md) |

## What did not

- Fixed: [L180](../bugs/L180.md), [K180](../bugs/K180.md), [K181](../bugs/K181.md), [S180](../bugs/S180.md), [S182](../bugs/S182.md) and [W180](../bugs/W180.md).
- Fixed later: [K182](../bugs/K182.md), [K183](../bugs/K183.md) and [S181](../bugs/S181.md).
- The page's first command failed at both ends of a new pair, since `--peer` named an application that did not exist yet. It now has no `--peer`.
- With 10% loss on the tunnel's own wire, a lost handshake paused traffic for 5 s on WireGuard, and once for 11 s on strongSwan. The page now says so.

## Not run

The kernel's WireGuard and ESP, and systemd itself. The unit's command ran, for WireGuard, with only its one capability. `systemd-analyze verify` objected only that the program and its manual page were not installed.

## Changed checks

The author listed none. `examples/ipsec.sh` now authenticates by certificates and has two more steps, and `many.sh` still uses a shared secret.
The tour counts packets in clear after the agent's firewall, where it had counted them at the same priority, and it still proves that its counter can see one.
