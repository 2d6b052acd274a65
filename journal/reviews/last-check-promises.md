# The last check of release 0.3.0: the promises

A model that had written none of Keybraid recorded plain clients under faults, and judged the record. It then wrote W530's fix and the audit's three mends, so those have had no independent test.

**Within the fault budget, none of 154,502 keys was lost, used twice or different at its two ends.** One ID fell, across a gateway. The 200 ms is missed on slow disks and lines, and on too few cores.

## Method

Three sites and three relays ran as processes in a network namespace, with data in memory. A gateway run had two such networks. nftables cut lines and dropped packets, a proxy added delay, and a preloaded library slowed syncs.
From 18 to 40 pairs each asked 1 to 6 times a second, in three sizes, with some batches and shielded keys. Up to a third lived within one node, and up to half sent an `Idempotency-Key`. Slaves collected at once or up to 20 s later.

A spell of faults had up to one bad machine, three ordinary faults and one operator's change. The next began once no machine raised `one-copy` or `no-cover`. Each run began and ended with a **calm** stretch, with no fault.

The clients and the judge share no code with Keybraid or its audit, and are not kept. The judge caught all of 21 defects that were planted in one of these records, each of another kind.
No run was repeated. Four ran at a time, with the audit's probes, on eight cores of a busy host. The build was a release build with the fixes of L561, W570 and W571, as in `6796255a` and `8558f7b2`. [A later build](#the-last-build) had four more runs.

| Seed | Standbys | Syncs; round trip; loss | Also | Keys | Calm calls refused or late | Findings |
|---|---|---|---|---|---|---|
| 5321 | No | 60 ms | | 17,122 | 20 of 3,137 | |
| 5322 | No | 75 ms | Lost sites, a blackout, renewed masks | 18,307 | 17 of 3,143 | A slow start |
| 5323 | No | Quick; 30 ms; 2% | | 11,586 | 5 of 2,101 | |
| 5324 | Yes | 60 ms | A lost site, renewed masks | 16,677 | 22 of 2,853 | |
| 5325 | Yes | 55 ms; 20 ms; 1% | | 11,057 | 166 of 1,905 | |
| 5326 | Yes | | | 22,078 | 0 of 3,539 | |
| 5327 | Yes | | A gateway, with copies and splits | 14,960 | 0 of 2,245 | W531 |
| 5328 | No | 20 ms | A gateway, a lost site | 12,547 | 341 of 2,341 | W532 |
| 5329 | Yes | Quick; 10 ms; 2% | A gateway, approvals, a lost site | 13,119 | 59 of 2,218 | |
| 5330 | No | | A lasting shortage | 6,617 | 1,799 of 3,245, all as `shortage` | |
| 5331 | No | 55 ms | Blackouts, and no tokens | 10,432 | 2 of 1,970 | |

In all they had 337,764 calls, 44 kills and stops, 15 pauses, 47 cuts, 29 old disks, 26 empty ones, 28 copies, 6 lost sites, 3 blackouts, 14 link faults, 60 moves, 21 caps and 21 revocations.
"Renewed masks" ran a copy of the program in which only the length of an epoch was changed, to 2 s.

## The promises

| Promise | Source | Verdict | Evidence |
|---|---|---|---|
| The same key at both ends, or neither | Brief | Held | 152,057 were compared. The rest had been revoked, or the peer had asked to void them. |
| No end-to-end bit is used twice | Brief | Held | No two keys share 8 bytes in a row |
| No link bit is used twice, and its spend is durable first | Brief | Not tried | Clients see no pad, and a kill keeps the page cache. The probe `spent_link_key` held. |
| An ID goes to one pair | Brief | Held | Also against 2,261 calls by other applications |
| A pair's IDs rise | Brief | **Broken** | Once, across a gateway: [W531](../bugs/W531.md) |
| An acknowledged key survives a crash, or one lost disk | Brief; threat model | Held | 15,981 keys waited through one |
| Service in 200 ms, given supply | Brief | **Broken** | On slow disks or lines: [P530](../bugs/P530.md), [P531](../bugs/P531.md). It held in calm on quick ones. Refusals during faults were not judged. |
| Otherwise a quick, explicit refusal | Brief | **Broken** | Each had its reason, and `shortage` took 0.7 ms at the median. But 227 of 285,940 calls to running machines took over 200 ms, up to 475 (P531, [P3](../bugs/P3.md)). Another 1,064 were late by the recorder's own stalls. |
| It never hangs | Brief | Held | Every pair was served at the end, and no process stopped by itself. With syncs of 75 ms, one start took 3.8 s to listen, where the judge allows 3. |
| No silently weaker key | Brief | Held | Sizes, the gateway's marks, and the mark of 4,246 shielded replies |
| Keys flow through link faults at Tidewater's load | Brief | Not shown | See [the audit](#the-projects-audit) |
| A retry with a token gets the same keys | API | Held | 5,699 retries. The 69 with new keys spanned a move or a revocation. |
| A repeat is marked | API | Held | 1,183 keys came again |
| A 400 or 401 is final | API | **Broken** | Seven replies to a name that had been enrolled again: [W532](../bugs/W532.md) |
| A revocation holds | Operations | Held | 461 calls, 642 requests for earlier keys, and 31 calls with earlier certificates |
| A move keeps keys and order, and the old home refuses | Operations | Held | 73 calls at old homes |
| A cap holds, and only for its master | Operations | Held | |
| Either machine of a site can fail | Standbys | Held | For safety. The audit times it. |
| A lost site's keys, IDs and retries survive | Recovery | Held | Its 5 s was not timed |
| `mask.key` is renewed, and an older copy serves | Keepers | Held | Up to epoch 71. Half of the lost disks came back with the first file. |
| `voided` only if no slave has the key | Gateways | Held | 1,644 such keys. Rehearsals broke it in two ways, which are fixed: [W530](../bugs/W530.md). |
| Changes work under two-person control | Approvals | Held | One operator's attempts to get round it were not tried |
| The trail outlives one lost disk | Storage | **Broken** | A key within one node loses its entries with the disk of a machine that served alone. Every other entry was found, unless both nodes had lost disks. |
| Limits, error codes, SKIP, and the commands' exit codes | API; SKIP; operations | Held | 54 single checks |
| Expiry, finishing, quotas, priorities, restrictions, single paths and exports | API; storage | Held | The audit's 21 probes |
| Secrecy from relays and keepers; erasure in 5 s; guarantees in a shortage; upgrades; tunnels; devices; changes of CA; history; performance | Their pages | Not tried | Nor were power cuts, full disks, clock jumps or a second host |

### Past the fault budget

Seed 5332 had up to three bad machines at once, and syncs of 55 ms. **It lost 4 of 12,884 keys.** No key or ID was used twice, and IDs rose.

### Before the last fixes

Twelve runs of `1a7f07c5` within the budget had 224,525 keys and no finding but those on time and the trail. Their syncs reached 55 ms in only one, and they did not find [L561](../bugs/L561.md).
One past the budget lost 159 of 21,437 keys. Nine of its retries got new keys, and five got 400.

## The project's audit

These ran on the same build and cores, with data on a disk. Each caught 84 of 84 planted defects. All 21 probes held, and each noticed its sabotage, after [two were mended](../bugs/T530.md).

| Plan | Rekeys | Misses | Late only by a stall | Safety |
|---|---|---|---|---|
| `smoke`; `smoke-standbys` | 3,240; 3,600 | 0; 0 | 0; 4 | Held |
| `feeds-second`; `feeds-arbiters`; `feeds` | 960 each | 0; 0; 203, as it expects | 0 | Held |
| `cold` | 60,000 | 275 | 5,318 | Held |
| `full`, with half of its pairs | 360,000 | 226, of which 188 follow its blackouts | 4,939 | Held |
| `short`, at full load | 336,000 | 8,465 | 79,528 | **Failed:** 23 `dropped-call` and 76 `stopped` |

Eight cores cannot carry `short`'s 60 nodes and its recorder, which stalled for up to 3.9 s. All its findings fall in the 13 s after its blackout, and none is of a wrong or lost key.
Of the dropped calls, 22 met a node that was not listening 2 s after its start. A rehearsal at a fifth of the load, on crowded cores, had three such. The plans for several machines were not run.

## The last build

Four more runs had the fix of [W580](../bugs/W580.md), as in `e1f16033`. Four fifths of their pairs sent tokens, and they had 11 lost sites and 22 moves among their faults. **None of 77,133 keys was lost, and no answer was wrong.**

| Seed | Standbys | Conditions | Keys | Calm calls refused or late |
|---|---|---|---|---|
| 5341 | No | | 26,895 | 0 of 3,842 |
| 5342 | Yes | Syncs of 55 ms | 25,535 | 45 of 3,989 |
| 5343 | Yes | A gateway | 12,346 | 0 of 2,052 |
| 5344 | No | 55 ms; 20 ms; 1% | 12,357 | 97 of 2,304 |

The audit's `smoke` held. `smoke-standbys` had two misses and **failed** one step, since it had made a torn copy of a machine ([T531](../bugs/T531.md)).
