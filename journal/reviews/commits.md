# Overlapping commits

A model that had not written [the change](../decisions/overlapping-commits.md) read it and tried to break it, on a host with three or more runnable threads for each core. Overlap and the early issue held, after one mend. The single round trip to the standby was dropped.

## Findings

| Finding | Outcome |
|---|---|
| A power cut while a journal grew could keep a header that claimed the new length. The node then refused to start. | Mended. A test of the store keeps or loses each unsynced sector, and the length. It failed before. |
| With one round trip, a machine with a slow disk gave out a key after it had been taken over from. | Dropped. A scripted test fails with it. |
| A recovery node erased an acknowledged key when a retry had gone to both of its machines. | [L430](../bugs/L430.md), which needs no overlap. The new seeds with slow disks found it. |
| A recorder erased a lost node's facts when the simulator passed its own request back to it as that node's (seed 10995116282184, overlap off). | TLS rules that out. |
| Some pairs get no keys on slow disks. | [S460](../bugs/S460.md) |

## The starved drills

`drill steady --head-start 12 --duration 8` ran twice for each build, side by side on two cores each.

| | Missed of 24,000 | With no answer | Violations |
|---|---|---|---|
| Before | 11,366; 15,148 | 0; 1 | None; none |
| After | 16,711; 10,837 | 243; 1 | Only `hang`; none |

So the earlier violations were most likely [S11](../bugs/S11.md)'s hung calls. Four runs cannot say whether the change makes those more frequent.

## What held

| Trial | Size | Result |
|---|---|---|
| The search from 10 × 2⁴⁰ | 3,500 seeds, 5 million keys. The first 700 had the single round trip. | One L430, 16 S460 and one late answer. The last 17 fail alike with the change off. |
| Its seeds that lose a site | 1,500 more, with the change on, with overlap alone, and with neither | No failure, none, and three of those above |
| The audit's recorder, with syncs of 45 to 70 ms that end in any order, and a kill, pause or cut every 4 s | 17,000 rekeys, with and without standbys | No safety promise broken |
| Drills with `slow_sync.c` at 55 ms, 1% loss, round trips of 2 and 30 ms, kills and an empty disk | 9,400 rekeys | No violation |
| One journal sync in 600 fails, and half of the calls need a bind of their own. The slaves collect after a kill of every machine. | 30 stops, 9,399 keys | Every key came, equal, unique and in order |
| The early issue without its wait for `Bound` | | Its scripted test fails |

Torn writes were tried on the store's files, and not under a running node. No really slow disk was used, and no real power cut.

## Changed checks

- The simulator allows eight outstanding commits for one. That is the new limit, and a crash still keeps only a prefix.
- The new seeds do not require that a takeover misses no rekey, since it takes several syncs. No earlier seed is judged differently.
