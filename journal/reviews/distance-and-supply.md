# Distance and supply

A model that wrote neither tested [far stocks](../decisions/distance.md) and [lots, bulk and modest pairs](../decisions/lots-and-bulk.md), on two cities of four nodes with two trunks. The machine was overloaded, so no time here is a benchmark.
It found [W210](../bugs/W210.md), [P210](../bugs/P210.md) and [T210](../bugs/T210.md) and fixed them, so those fixes have had no independent review. [P212](../bugs/P212.md) is open.

## Answers

Eleven runs on real processes, up to `9fc1baae`, had 42,628 keys and 138 faults, at 60 and 150 ms, with standbys and without. Half of the pairs sent tokens, and retried some calls that had succeeded.
Faults were kills, pauses, hand-overs, old and empty disks and second copies at either end, and moves and revocations that one city did not hear of. About half came while the cities were cut apart.

| Promise | Result |
|---|---|
| No key or ID is issued twice, and a pair's IDs rise | Held |
| An acknowledged key can be collected, and is the same at both ends | Held |
| A retry gets the same keys, and a repeat with no token is marked | Held |
| A revoked slave gets nothing from a node that has been told | Held |

The test had two mistakes of its own. Two runs took a repeat under the same token for an unmarked one. Two of one seed ended with keys uncollected, since the client had followed a move that was refused. Mended, that seed collected all.
After the fixes, two more runs with 7,742 keys found nothing.

**Pledges.** Reading found no way for an heir to issue a key twice. Five of the runs crashed far masters with standbys, also just after a pause of the standby, twice in a row, and just after the slave's node came back with an old disk.

## Service

| Case | Result |
|---|---|
| 150 ms, four crashes with standbys, a dead relay and a cut trunk | 4 of 1,760 warm far rekeys were refused: three rightly as `shortage`, and one as `warming_up`. Those were shielded, and the relay was dead. |
| 60 ms, the same without standbys, and the kernel dropping 1% | No warm rekey missed, but for those excused. Two of those said `overloaded`. That was not traced, and a far node that falls silent in virtual time does not show it. |
| Pairs that ask every two minutes, through lost disks (simulated) | None missed. One that asks every ten minutes was refused once, without standbys. |
| A named peer, or `status` a second earlier | Served in 4 ms. Another size or number takes a round trip, or gets `warming_up`. |
| The far node is dead or cut off | Keys for up to 3 s, and then `peer_unreachable` |
| A shortage at 150 ms, after the fixes, with a crash at each end | Slow pairs got 88 of 90. 193 of 18,090 missed, nearly all in a cold start that was short of CPU. Four got `catching_up` with no fault, probably by [W270](../bugs/W270.md). |
| Bulk after a rush, at 90% load | Served again after 5 s on real processes, and 6 to 9 s simulated |
| Every node restarts at once | No miss within one region. At 150 ms, 9 of 7,700 on real processes and 72 of 8,800 simulated. |
| Modest pairs in a shortage, on smooth links (simulated) | 98.6% in a greedy stock, 99.8% in their own, 91% with keys of 2,048 bits. All that asked every 50 s were served. |

With no fault, up to 6 of 760 keys on real processes took one path, and none in the simulator. That was not traced.

## Changed checks

Edited histories went through the old judge and the new.

| History | Old | New |
|---|---|---|
| One pair of sites gets nothing, or 40% | 1,672 and 92 missed | The same |
| Refusals begin 20 or 40 s early | 614 | The same |
| A bystander on an ample link loses a tenth | 75 | The same |
| A bystander is refused while its link has key in store | 375 to 750 | None, until T210 was fixed |

| Check | Verdict |
|---|---|
| Bystanders | Sound after T210. The tenth is pooled, so a small flow that is truly short may fall to half of its share. |
| Two seconds in hand, and the tests that were staged anew | Sound |
| P53's five tests, and `bulk_is_served_on_young_links` | Stricter |
| The tests of a moved slave, and their helpers | As strict: each old case now demands a refusal, and then a mark |
| A bind ahead of its block | As strict, since each is judged when the block comes |
| P51 and P52, marked by timing | They admit the same failure, and no longer demand it |
| L88's seed | It has gone, and two scripted tests cover the fix |
| P140's seed 8796093022272, P8's seed 450191820, and P52 at 20% loss | **Looser.** Each passed before, and may now fail as a listed bug. The seeds of P8 and S76 may fail in any way. |
| S60's seed | It demands another symptom than before, of any pair |
