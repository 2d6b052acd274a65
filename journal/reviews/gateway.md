# A test of gateways

A model that had not written the [gateway](../decisions/gateway.md) read it, and ran it under faults. It also wrote the fixes, so those have had no independent test.

## Method

Two networks of five nodes ran as processes in a network namespace, joined as two peers at once. One pair lived in the cities, with recovery nodes, and one at the gateways.
Masters on both sides asked up to 100 times a second in all, with and without an `Idempotency-Key`. Slaves collected at once or up to 25 s later, and a fifth asked again.
A further client acted as the peer, and sent, repeated and voided keys at either machine. Proxies added delay, and nftables dropped packets.

Every call was recorded, and judged for: the same bytes at both ends; no acknowledged key lost; no key issued twice; no unmarked second delivery; no key both `voided` and delivered; rising IDs; the gateway's mark; and 200 ms.
The script is not kept.

| Run | Standbys | Added round trip, and loss | Faults | Keys | Wrong | Replies over 200 ms |
|---|---|---|---|---|---|---|
| 1, before the fixes | Yes | | Kills, a pause, cuts, moves, lost disks and sites, a renewal | 10,107 | **25** | 0 |
| 1 | Yes | | The same | 10,067 | 0 | 4 of 15,002 |
| 2 | Yes | 220 ms to the peer | Handovers, moves, lost disks and sites | 4,368 | 0 | 21 of 9,097 |
| 3 | No | 30 ms, 1% | Cuts, moves, lost and old disks, an evacuated gateway | 5,316 | 0 | 18 of 9,019 |
| 4 | No | | Full disks, cuts, a renewal, evacuated gateways | 5,914 | 0 | 3 of 10,310 |
| 5 | Yes | 220 ms to the peer | 24 moves, handovers, kills, pauses | 3,149 | 0 | 159 of 6,508 |
| 6 | No | | Ten lost disks in turn, and moves | 10,033 | 0 | 0 |
| 7 | No | | Restarts with 1.8 million rows | 22,484 | 0 | 18 of 37,251 |
| 8 | Yes | | A mix of the above | 6,942 | 0 | 303 of 10,756 |
| 9 | No | 30 ms, 40 ms to the peer, 3% | A mix | 2,744 | 0 | 601 of 6,169 |
| 10 | Yes | The same, but the core's messages had only the loss | A mix | 3,306 | 0 | 0 of 5,540 |

Runs 8 to 10 came after the last fix. Runs 2 and 5 were served from ready keys, so they test the order of IDs across takeovers and moves.
Run 7's judge named eight keys as lost. In each case no send had been answered when the slave asked, since the gateway was down, so the 400 was right. The client then retried for longer.

Only run 10 had its four cores to itself, among these runs. The others shared them, so their late replies, of up to 1 s, are not explained one by one. Calls to a paused machine are not counted.

## Found

| Bug | Seen in |
|---|---|
| [W450](../bugs/W450.md): `voided` for a key that the slave has | The first run, and a test |
| [W451](../bugs/W451.md): a voided key is delivered | A test |
| [W452](../bugs/W452.md): a relayed key is denied, or repeated with no mark | A test, for the denial |
| [W453](../bugs/W453.md): 0.2.0 gives out keys that never cross | A run of 0.2.0 |
| A key that the peer voided on its way back to the master's node could become ready | Reading. It is fixed, and no test forces it. |

A network with no gateway pays one more look-up in the application list for each call, and a pass over that list's 256 shards for each change. It has no further thread, file, timer or message. That was read, not measured.

## Not tried

The fault search, which cannot reach the adapter; libFuzzer; a release build; a second copy of a machine; SKIP with `accept_single_path`; a cut that parts the machines of both nodes at once; and transeuroogs-kms and `schemathesis` since the fixes.
