# One order for a call's commits

**Decision.** A standby and a recorder each report what they have received and what they have stored. The steps before a reply wait only for receipts, so every sync of a call runs side by side. One table has those waits (`commit_order.rs`), and one test releases whatever waits for a commit (`Reached::covers`).

## The problem

A new token at a site with a standby and a recovery node waited four times in a row: for the recorder's confirmation ([W560](../bugs/W560.md)), the site's sync, the recorder's sync ([K612](../bugs/K612.md)) and the standby's confirmation. And commits overlapped only from 10 ms, so on a cloud disk each sync first waited for the rest of another.

The least is one sync and one round trip for each call, since its entry must be on two disks.

## Options

| Option | Result |
|---|---|
| A lease in place of the confirmation | Not built. A paused clock defeats it. |
| Record beside the commit only with no recovery node, pledge or wrap | Not built. Far stocks and guarded sites would gain nothing. |
| All at once, and void a token that was born after its term ended | Not built. It needs a list of term ends in each view, a position in each deed and key, and a seal in every fetch. |
| **Order the steps by receipts** | Kept. It changes no view, deed or record. |

| Rule | Why a receipt is enough | Planted break, and what the model finds |
|---|---|---|
| A deed leaves once the standby has received its commit | An heir is that same run, so its memory has the owner | `RecordUnreceived`: bits are used twice, in 13 steps |
| The site stores a token once the recorder has received its deed | A sealed recorder sends no receipt, so a replaced run's disk never has the token. And a recovery node has every token that the site has. | `StoreTokenEarly`: IDs fall, in 13 |
| Where no recorder is needed, the active machine's disk gets a token once the standby has received it | Added for [W3301](../bugs/W3301.md): no heir had served when that call was made | `StoreTokenUnreceived`: IDs fall, in 19 |
| While the recorder may have changed, a call first waits for a confirmation | No successor need seal the former one | `TakeWhileChanging`: IDs fall, in 14 |
| A home believes the deeds of its own keys that come back with a master | The recorder may have had a token that the site lacks | `DropOwnDeeds`: a second key, in 15 |
| Each commit stores where its oldest withheld token was tied, and a successor fetches deeds from there | Added for [W2501](../bugs/W2501.md): a disk can be past a deed and lack its token | `RecallPastTokens`: a second key |
| A guarded site stores a wrap before it records it | Its slave may come home without the master | `RecordUnstored`: a key is lost, in 10 |
| A wrap, and any call before `finalise`, first waits for a confirmation | Keepers get the token too, and release 0.4.0 takes no deed back | `TakeUnconfirmed`: IDs fall, in 13 |

A site that has been recovered also withdraws each earlier key that it has no token for before that expires, since the recovery node may have one.
The standby's last confirmation stayed, since [dropping it](overlapping-commits.md#one-round-trip-to-the-standby-dropped) had failed before. Its report of the commit [now serves for that](round-trips.md).

## The model

`tests/models/order.rs` calls the table. Its cases take 25,000 to 165,000 states each. An earlier form, with no base and larger bounds, held in 6.8 million states (standby, recovery node, three calls, two views) and 40 million (two calls, three views, one bad machine). With an optional recorder it gave a second key, from a copy of the standby's disk. A view's base forbids that, so the model now has one.

It has no batches, keepers, ends of keys or operator's word.

By reading, one gap is left at a site with a standby and no recovery node. Both machines lose a commit whose deed the recorder has, restart while that is silent, and are then lost during the retry, so that an operator moves the master on his word. The new home can then answer with the first key, and later with the second. A node with one machine had that gap already. It needs a site that serves while its recorder is silent and then loses every disk, which is the limit [L782](../bugs/L782.md).

## Figures

`simulate steady --standbys --idempotent --head-start 12 --duration 4 --seed 7`. The simulator is deterministic, so each ran once. None missed a rekey.

| Median and p99, ms | 5 ms syncs | 10 ms |
|---|---|---|
| Overlap from 10 ms, 10 ms apart | 23.1, 36.8 | 48.1, 76.5 |
| Overlap from 2 ms, a seventh of a sync apart | 17.0, 25.4 | 32.5, 46.5 |
| **Three at any time, and then a sixth apart** | 16.6, 24.9 | 32.5, 46.8 |
| **And the order by receipts** | **11.6, 19.9** | **22.6, 36.7** |

On real processes, `e6b9ed0f` (0.4.0) and `20d50e58` ran alternately on an idle 32-core machine, with files in memory and syncs slowed by `slow_sync.c`. Each run had both drills at once, on 16 cores each: `drill steady --standbys --idempotent --head-start 12 --duration 20`.
The host starved the new build's third run, whose CPUs waited 149 s for it, against 0.3 to 1.6 s in the others. Its figures are in brackets.

| | 0.4.0 | New |
|---|---|---|
| 5 ms syncs: median, ms | 25.8, 25.8, 26.0 | **14.2, 14.3**, (20.3) |
| p99.9, ms | 42, 42, 44 | 25, 26, (244) |
| Missed, of 60,000 | 0, 0, 0 | 0, 0, (305) |
| Nodes' CPU, cores | 7.1, 7.1, 7.5 | 8.6, 8.8, (9.7) |
| 10 ms syncs: median, ms | 49.1, 49.0, 49.2 | **24.9, 25.0**, (33.9) |
| p99.9, ms | 81, 80, 81 | 44, 44, (208) |
| Missed | 0, 0, 0 | 0, 0, (97) |
| Nodes' CPU, cores | 6.5, 6.4, 6.5 | 8.3, 8.5, (9.1) |

So the median is 0.55 and 0.51 of 0.4.0's, where the aim was a half. It is two syncs and 4 to 5 ms of hops. The build before this [waited as long as 0.4.0](../measurements/first-redesigns-after-0.4.0.md). The two steps were timed apart only in the simulator.

**It costs 20% to 33% more CPU than 0.4.0 on such disks,** of which 5% to 8% was there before. Calls no longer gather behind a sync, so the nodes use about what they do on quick disks.

## With 60 ms syncs

A call with a token is not issued beside its bind, so one that finds no ready key takes three syncs, and its rekey may be late. Simulated, with standbys, tokens and a head start of 60 s, on seeds 7 and 8:

| Missed, of 3,000 a second | First second | Second | Third | The next nine |
|---|---|---|---|---|
| The order alone | 1,096; 1,129 | 362; 393 | 56; 62 | 1; 0 |
| **A first request also orders keys ahead** | 842; 879 | 48; 35 | 2; 4 | 2; 2 |
| And top-ups take link key as waiting calls do | 842; 882 | 39; 48 | 3; 2 | 4; 0 |

The last gained nothing, and was left out. So a few warm rekeys still miss, by under 10 ms, when a stock's top-up is late.

Issuing such a call early would end that, and was not built. Its token would be durable before the destination had its key. After a blackout, a retry could then be answered with a key that is on one disk. Ruling that out needs a mark in each key and deed, and a rule for recovery nodes.

## Three seeds that failed with it

They failed on the build that it was written on, and pass on later ones. Each was traced there, and the order had only moved its timing.

| Seed | Violation | Cause |
|---|---|---|
| 579 | A key with a token is never collected | [L2001](../bugs/L2001.md), a loss that any restart could bring |
| 962 | A collected key is still stored | A guest whose former home had missed one question was kept for its lifetime |
| 1458 | The same | The judge began a slave's minute 50 s before a lost key had been restored |

## What went wrong

- **Storing the token told its deed again.** That doubled what a batch sent to the recorder.
- **The first confirmation had kept batches off a full line.** So a batch still waits for it if the recorder is far.

## Not done

- A plain rekey at nodes with no standby still takes four syncs, and that is the least. Either machine may crash as the other loses its disk, so each entry needs both disks. The second entry is made only after the first's reply, so those two share nothing. Calls that overlap share commits already, and more would share only by waiting. A recorder with a quick disk now answers such an entry once, not twice.
- Tickets still number what a recorder is sent, since a confirmation needs no commit.
- A rekey across a gateway still takes [seven commits in a row](gateway-commits.md).
- Deeds still have four fetchers and three tables. The fetchers already share when they ask again. They differ in whose copy wins and in when they have enough, and release 0.4.0 needs each one's messages.
