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
| While the recorder may have changed, a call first waits for a confirmation | No successor need seal the former one | `TakeWhileChanging`: IDs fall, in 14 |
| A home believes the deeds of its own keys that come back with a master | The recorder may have had a token that the site lacks | `DropOwnDeeds`: a second key, in 15 |
| A guarded site stores a wrap before it records it | Its slave may come home without the master | `RecordUnstored`: a key is lost, in 10 |
| A wrap, and any call before `finalise`, first waits for a confirmation | Keepers get the token too, and release 0.4.0 takes no deed back | `TakeUnconfirmed`: IDs fall, in 13 |

A site that has been recovered also withdraws each earlier key that it has no token for before that expires, since the recovery node may have one.
The standby's last confirmation stays: it is local, and [dropping it](overlapping-commits.md#one-round-trip-to-the-standby-dropped) failed before.

## The model

`tests/models/order.rs` calls the table. Its cases take 25,000 to 165,000 states each. An earlier form, with no base and larger bounds, held in 6.8 million states (standby, recovery node, three calls, two views) and 40 million (two calls, three views, one bad machine). With an optional recorder it gave a second key, from a copy of the standby's disk. A view's base forbids that, so the model now has one.

It has no batches, keepers, ends of keys or operator's word.

By reading, one gap is left at a site with a standby and no recovery node. Both machines lose a commit whose deed the recorder has, restart while that is silent, and are then lost during the retry, so that an operator moves the master on his word. The new home can then answer with the first key, and later with the second. A node with one machine had that gap already.

## Figures

`simulate steady --standbys --idempotent --head-start 12 --duration 4 --seed 7`. The simulator is deterministic, so each ran once. None missed a rekey.

| Median and p99, ms | 5 ms syncs | 10 ms |
|---|---|---|
| Overlap from 10 ms, 10 ms apart | 23.1, 36.8 | 48.1, 76.5 |
| Overlap from 2 ms, a seventh of a sync apart | 17.0, 25.4 | 32.5, 46.5 |
| **Three at any time, and then a sixth apart** | 16.6, 24.9 | 32.5, 46.8 |
| **And the order by receipts** | **11.6, 19.9** | **22.6, 36.7** |

With 60 ms syncs, 1,385 of 24,000 rekeys still miss: 1,152 in the first second, 226 in the next and 7 in the other six. By their waits, most find no ready key, and so take three syncs. A call with a token is not issued beside its bind.

On real processes, with two sites, 440 rekeys a second and slowed syncs, release 0.4.0 and this ran at once, three times. The host's load was about 800, so **these runs are starved and show no halving**. None missed a rekey.

| Median, ms | 5 ms syncs | 10 ms |
|---|---|---|
| 0.4.0 | 51.9, 55.6, 53.1 | 78.8, 81.2, 83.8 |
| This | 41.2, 41.4, 40.5 | 53.3, 55.3, 53.1 |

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
- A rekey across a gateway still takes eight commits in a row ([P530](../bugs/P530.md)).
