# Gathering, large calls, and the promises again

A model that wrote none of the code tested it on real processes, on four cores of a busy machine, with data in memory.

## Gathering and the bound on large calls

Eight normal pairs flooded a node that had one core and no standby, for 5 s a run. Two were within that node, and half of the calls had tokens. A critical and a normal pair each rekeyed 150 times beside them.
The small flood, for [gathering](../decisions/gathering.md), kept 3,000 calls open. The large one, for [P4](../bugs/P4.md)'s bound, kept 80 open, each for 8 to 128 KiB. The build was the test profile's, of `100f9980`.

| Flood | Conditions | Keys | Critical rekeys missed |
|---|---|---|---|
| Small | None | 35,975 | 0 |
| Small | Syncs of 30 ms | 8,702 | 0 |
| Small | Syncs of 10 ms, a round trip of 50 ms, 1% loss | 20,207 | 2, and 12 in a build from before gathering |
| Small | The node is killed, and loses its disk | 18,858 | 22, of which 9 had no answer |
| Small | A flooding master is revoked | 18,919 | 0 |
| Large | None | 36,312 | 0 |
| Large | Syncs of 30 ms | 12,440 | **66:** [P410](../bugs/P410.md) |
| Large | Syncs of 10 ms, a round trip of 50 ms, 1% loss | 10,664 | **108:** P410 |
| Large | The node is killed | 17,664 | 28, of which 25 had no answer |
| Large | The slaves' node is paused for 1 s | 32,256 | 32 |

No key was lost, reused or different at its ends, IDs rose, retries were exact, and no call hung. The revoked master got no key once the command had returned, and only its keys were erased.
Half a second after each flood, every rekey was served in time. The floods' own slowest answers took 0.26 to 0.5 s, which includes the client's queue. In the run with the pause, 16 `dec_keys` got `overloaded`, as in [P3](../bugs/P3.md).

## The promises

A release build of `7fc11f65` was recorded with the clients and checker of [an earlier test](after-the-last-fixes.md#the-promises), which share no code with Keybraid. The checker's excuses for keys lost with disks were taken out.
Each run had four sites, five relays and 60 pairs: about five within one node, and a third with tokens. Faults lasted 50 or 70 s. Runs went two at a time, and none was repeated.

| Seed | Standbys | Faults | Keys compared | Calls missed with no excuse |
|---|---|---|---|---|
| 9317 | Yes | One at a time: 8 cuts, pauses, stops and empty disks | 8,742 | 0 of 13,351 |
| 9318 | No | 27 of links and relays | 8,649 | 0 of 13,196 |
| 9311 | No | Overlapping kills, pauses, cuts and moves, with old or empty disks 11 s or more apart | 5,589 | 240 of 11,096 |
| 9312 | Yes | The same | 9,044 | 1,041 of 15,711 |
| 9313 | No | The same without moves, on lines with a round trip of 50 ms and 1% loss, and spells of 5% more | 5,262 | 517 of 12,596 |
| 9314 | Yes | As 9313 | 6,804 | 284 of 11,820 |
| 9316 | Yes | Overlapping power cuts that drop unsynced writes, stalled disks and one-way cuts | 4,631 | 1,043 of 13,284 |
| 9315 | No | Large batches. **Past the fault budget:** twice, eight or all nine nodes got old disks. | 16,612 | 10 of 7,278 |

A call is excused if its node was down, no path survived, or the client itself lagged, as it did for about 900 calls in each of 9314 and 9316.

| Promise | In the seven runs within the budget |
|---|---|
| Both ends get the same key, or neither | No two ends differed, of 48,721. 129 were lost, all by slaves that dropped a reply on purpose and had no token ([C17](../bugs/C17.md)). |
| No bit is used twice | Held for end-to-end key. Clients cannot see link key. |
| An ID goes to one pair, and a pair's IDs rise | Held |
| An acknowledged key survives a crash, or one lost disk | Held for 4,243 that waited through one |
| A retry under a token is exact, and other repeats are marked | Held, with 1,317 repeats of `enc_keys` |
| Nothing weaker is given unmarked, and no key is in a log | Held |
| No hang | Held. No process ended by itself, and every pair was served again. |
| Keys flow through faults of links and relays, and through a takeover | Held |
| Service in 200 ms, or a refusal at once | Held for faults of one machine at a time. **Missed under overlapping faults,** nearly always by an explicit refusal. On the long lines 53 calls missed with no fault but the line's. |
| `dec_keys` is never `overloaded` | **Missed** by 18 calls that spanned their node's pause, and 32 while its disk was stalled ([P3](../bugs/P3.md)) |
| A master is held to a second ahead of its cap | **Missed** six times, each after a fault at its node. The five that were looked at were up to 1.4 s ahead. A takeover or restart forgot the count ([A490](../bugs/A490.md)). |

Run 9315 lost 912 keys or batches, and two retries got new keys, each across one of the two restores. Nothing was reused or out of order there.

The checker caught 23 of 23 defects that were planted in 9317's record, and 22 in 9311's, where it missed a changed single-path mark. Its other complaints are no bugs:

- 22 keys were "issued for an unheard node". That node's process had started again, and its API opened only 1 to 2 s later.
- 25 calls for `status` or out of range got `catching_up`.
- In 1,077 trail entries the paths' bits do not add up, all for pairs within one node.

**Not tried:** second copies, lost sites, areas, a lasting shortage, clock jumps, Tidewater's size, and more than one host.

## Changed checks

| Check | As strict? |
|---|---|
| P195's script | Yes. Its old case is now a Rust test, which also wants the caller shut out. The new script was run: it shows the bug, and its control holds. |
| P212's script | Stricter: five seeds, and a floor of 90% that must hold. Both cases were run. |
| The tests in `upgrade.rs` that first tell a machine to convert | Yes, from reading. No assertion changed, and A370's test covers converting unasked. |
| `audit` on torn and repeated lines | Looser by design, and from reading no forgery gains by it. A skipped line counts as a deleted one, and a repeat must end in a hash of the same run. |
| `move_on` in `scripted/recovery.rs` | Yes, from reading. It now writes the history that `begin_stay` does, and no assertion changed. |
| S350's test | Stricter, from reading: it must pass, sooner, at more nodes, and after a retirement. |
