# Clients and connectors in release 0.3.0

A model read the code of the API, SKIP, the clients, link devices, gateways and tunnels, and tried its likeliest suspicions on the release build, on two cores.
The Python package was a debug build of the same code. Peers and devices were mocks.

## Finds

| Bug | Runs that showed it | Controls that held |
|---|---|---|
| [K912](../bugs/K912.md): a ready key outlives `replace --force` of a relay | 3 of 3 | 2 of 2 |
| [L910](../bugs/L910.md): a jump of a gateway's clock voids a relayed key | 4 of 4 | 2 of 2 |
| [L915](../bugs/L915.md): a signal loses a Python collection's keys | 3 of 3 | 2 of 2 |
| [W914](../bugs/W914.md): a node goes on after a failed sync of `crossings.db` | 4 of 4 | 2 of 2 |
| [S911](../bugs/S911.md): the client stays with a cut-off machine | 3 of 3 | 2 of 2 |
| [S916](../bugs/S916.md): one odd member spoils a device's reply | 4 of 4 | 2 of 2 |
| [P913](../bugs/P913.md): one revoked pair spoils an acknowledgement | 4 of 4 | 2 of 2 |

All five earlier leads were true: they are L910, L915, W914, S916 and P913. No loss of a key was staged for W914, and S916 needs a device that departs from the standard's types.
S911 did not show through a new `keybraid key` process, and needed a client that was already connected.

## Load with faults

**A gateway.** Four runs of 65 to 70 s, three with standbys at the gateway and the applications' node. Three pairs took keys each way, one of them at the gateway, mostly by the Python client.
The peer was slow for a tenth of its calls, sent keys again and voided some. There were 95 faults, one at a time: kills, orderly stops, pauses and 16 empty disks. There were no cuts or old disks.

| Keys relayed inward | Collections | Voids | Keys given to our masters | Violations |
|---|---|---|---|---|
| 12,624 | 11,337 | 1,859 | 8,441 | 0 |

The checker looked for differing bytes, a lost relayed key, an unmarked second delivery, a false `voided` or `failed`, a falling ID, reused bytes, and a master's key that the peer lacked.
It did not judge times or the reasons for refusals, and was not itself tried on a planted fault.

**A WireGuard tunnel.** One run of 130 s with a key every 2 s, and 53 kills or pauses of agents and kills of nodes. It used 59 keys and never stopped. The longest gap between 2,468 pings, sent every 50 ms, was 80 ms.

ETSI 014's and SKIP's parsers, and IPsec, were read but not tested.

## Leads that were not tried

- After a clock is put back, `WireGuard::try_out` at the slave can take an old handshake for one under the new key.
- The firewall accepts whatever leaves by IPsec or by any guarded WireGuard interface. So a tunnel's traffic may leave by another tunnel, even one with no key of ours.
- An IPsec tunnel that is renamed or removed leaves its `NAME@guard` policy, and for a time its session, in strongSwan.
- A gateway that missed an enrolment gives its peer a final 401, with no check for a later edition. A void during `restrict` gets 401, and its key lives again after `unrestrict`.
- A key that the peer sends again just before its pad expires gets `relayed`, with almost no life left.
- Two cancelled collections of the same IDs leave two tokens, and a retry uses only the older.
- Python's `close` tells the node that a cancelled collection was read, although nobody took its keys.
- `status` across a gateway gives a `min_key_size` of 16 with `short_keys`, although `enc_keys` needs 128.
- SKIP reads a `+` in `remoteSystemID` as a space.
