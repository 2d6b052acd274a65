# The protocol's fixes after 0.4.0, tried on real processes

A model that wrote none of the code tried to break the changes since `e6b9ed0f`, as a user would. It used debug builds on three cores of a busy host, so nothing here judges the 200 ms.
The **earlier** build is of about `9091fc03`. The **later** is of `448be584`, which has the outbox, with K1720's fix.

| Found | Status |
|---|---|
| [K1720](../bugs/K1720.md): one slave's late closes bring `quota` to its master's other pairs | Fixed |
| [W1721](../bugs/W1721.md): after a takeover, `verify` names a clash that no client saw | Open, and also in 0.4.0 |
| A replaced machine with no partner records `rolled-back`, so `verify` exits with 1. `docs/storage.md` says that it does not. | As in 0.4.0. A replaced standby passes. |

## Recorded runs

Fourteen runs of 60 or 70 s, each with 30 uneven pairs: five on the earlier build and nine on the later. Half of the slaves' hang-ups were orderly closes. Seven runs had standbys, seven recovery sites, three gateways, two far lines, three power cuts, and at least one second copies.
They had 333 faults and 79 commands, with kept, old and empty disks.

| Promise | Checked | Result |
|---|---|---|
| The same key at both ends | 60,906 collections | Holds |
| No key or ID twice | 54,219 keys | Holds |
| IDs rise | 44,021 replies | Holds, but for retries and calls that overlapped |
| Acknowledged keys survive | 53,113 keys, 3,978 of whose first replies were lost | Only [C17](../bugs/C17.md) lost any: 187, which the clients drop on purpose |
| A retry gets the same keys | 16,836 repeats | Holds, but for 27 across a revocation |
| Service comes back | Each busy pair, 5 to 10 s after the last fault | Holds |
| Each `issued` and `delivered` is in some trail | 99,281, in 11 runs that exported the relays' trails too. Pairs across a gateway were left out. | All are there in nine runs. The other two lack 1,728. |

In those two runs, three or four machines lost their disks in turn. The missing entries' times fit a node and its recorder both having done so, but the recorders were not confirmed from the views. A lone machine is not refilled, and a recorder that loses its disk is not sent earlier entries again. So the second loss counts however much later it comes.

The checker's other findings were traced:

- 42 collections of a revoked master's keys behind a gateway. The slave had been sent, or had asked for, each before the revocation, and a void leaves a key that was sent.
- 11 alarms at the end: `trail-gap` after an old disk, and `guarantee-at-risk` at sites with recovery nodes. Two runs' `status` was read, and named a slave at its recovery node.
- 27 keys issued for a paused node. The shell that ran the recorder had ended, and the kernel woke that node with SIGHUP and SIGCONT.

## Staged cases

Each ran once, on the earlier build unless it says otherwise.

| Change | Tried | Result |
|---|---|---|
| No close finishes a key | 336 keys, closed on promptly or late, with and without tokens, by ETSI 014 and SKIP, and within a site. Then either end was killed or emptied, or moved and moved back. With standbys too, and before and across `finalise` (later build). | All were collected again. Those by ETSI 014 with no token were marked. |
| | 20 keys of a gateway's slave, with its node or gateway killed or emptied | All were collected again |
| | Going back to 0.4.0 (later build) | A promptly closed key gets 400, as 0.4.0 would have had it. The others are served. |
| | 5,760 late closes at the master's limit | K1720 |
| W786 | Nine blackouts of six nodes: a neighbour down beforehand, flapping, or stopped in order, and an old disk that called it idle | Tokens were served at once, and each retry got its keys. Only a neighbour that died in the blackout brought `catching_up`, until it was back. `status` does not link that refusal to the neighbour. |
| | 30 restarts in turn with a neighbour dead, half of them after starting on 0.4.0 | No refusal lasted 2 s |
| L1260 | Six blackouts under load, each emptying one end's disk, with round trips of up to 50 ms | All 4,054 keys were collected, and have both entries |
| W1263, W1492 | An old disk with its witnesses down, and an old standby after `replace-witnesses` | `verify` exits with 1, and passes after plain restarts |
| | A second copy beside its original | The copy served nobody, and the trail verifies |
| A788, A1484 | 14 revocations. Each met a restart of both machines, or was followed by a restore of one or both, of their files or data alone, or of a witness too. | None of 1,202 calls by the revoked got a key. Others were served within 1.3 s. |
| | A witness that greets with a later edition and dies | `catching_up` and `config-behind`, until `sync` or `replace-witnesses` |
| L21, L1100 | Callers of each of SKIP's four calls under 0.4.0, then an upgrade, an empty disk, `finalise` under approvals, and `apply` of the earlier file | Served at every step |

## Not tried

- K1002's marks have no staged case. One recorded run had lost sites, a cut link and an old disk on a ring, but the checker cannot see which paths a retry's fetch took.
- Takeovers with far keepers (K1363, L1493) had one recorded run, which found W1721.
- W786 after `--stopped`, a blackout at a site with a standby and a dead neighbour, or any wait of a whole lifetime.
- Approvals under load or faults, read-only folders, a backlog that leaves memory, and clock jumps.
- Any commit after `448be584`.
