# Recording ahead

**Decision.** Every reply still waits for the sync of its audit entry. Replies that need no sync were built, and lost: they save 3% of Tidewater's CPU, and cost 15% of the peak rate.
The code is in [recording-ahead.patch](recording-ahead.patch), which applies to commit `5829c95c`.

## The problem, and its bound

A rekey takes two syncs, and Tidewater's nodes take 1.3 to 1.5 ms of CPU for each rekey. The syncs were thought to be the largest part of that.

With the nodes' files in memory, where a sync is free, Tidewater took 3.95 and 3.61 cores, against 4.44 and 3.82 on a disk just before. So a design that keeps a write in each reply can save about a tenth at most.
Flat out, replies share their syncs already: the disk's thread and the fold were 6% and 7% of a profile, beside 52% for the nodes' other threads.

## Options

| Option | Result |
|---|---|
| Reply first, and sync later | Not taken. A power cut would lose entries. |
| Set keys aside for pairs that keep asking | Built, below |
| **Encode a page of keys once for each commit,** and not in every turn | Kept. It changes no byte that is stored. Its gain was not timed by itself. |
| Several commits in flight; gathering replies on a busy machine; small records for owners, in place of pages | Not built. With 70 ms syncs, `simulate steady --duration 15 --sync-ms 70` misses 33,642 of 45,000 rekeys. |

## What was built

- A bind names the pair that each key is for, so the pair is on both disks with no further message or commit. Each key goes to the pair that will run out first.
- No other pair gets such a key until it is renumbered. If one could, a revocation after a blackout would have to choose between leaving a revoked key and erasing another pair's.
- Its replies wait for a **light** commit: the usual one, written at every member but not synced. So a crash of the process loses nothing.
- The store notices a power cut by the kernel's boot ID. Each key that was set aside, and that the disk has not seen leave, then enters the trail as `in-doubt`, with its pair.
- The simulator loses light commits in a power cut, and checks that the trail names every key that had left.

## What it gained

Both builds ran at once, on the two halves of a 32-core machine, which they swapped each time. There were six such pairs of `keybraid bench` runs, 14 s long for `steady` and 4 s for `four-cores`. Both encode a page once.

| | Plain | Recording ahead | Ratio in each pair |
|---|---|---|---|
| Tidewater's cores | 4.63 to 5.28 | 4.52 to 5.14 | 0.94 to 1.04, median 0.97 |
| Its median wait, ms | 3.3 to 4.4 | 2.5 to 3.2 | 0.72 to 0.78 |
| Its p99.9, ms | 38 to 98 | 41 to 116 | 0.5 to 1.9 |
| `four-cores`, thousand rekeys/s | 22.7 to 29.0 | 19.5 to 25.3 | 0.80 to 0.92 |
| With standbys | 16.7 to 21.6 | 15.0 to 18.4 | 0.75 to 0.93 |

A pair counts as steady after three calls, so at least a fifth of each Tidewater run could not gain. The loss at the peak was not traced.

Runs that took turns were no use: the same build's peak ranged from 11.8 to 29.3 thousand. In those, with the machine starved, the first version missed more of Tidewater's rekeys than the plain one in all three turns.

## What else it cost

- A pair that has used its own keys waits for a renumbering, although the stock is not empty. With 85 ms syncs that refused 2 calls of 40, until pairs took leftover free keys first.
- Light commits hid a slow disk from the choice between a node's two machines, until that ignored them.
- As saved, `an_isolation_that_spreads_costs_nothing_if_a_peer_goes_before_the_partner` has a late rekey.
- Its last full run also failed three scenarios on several threads, and 17 of 1,500 seeds, for an entry in doubt with no power cut. The likely causes were changed, but none was run again. No test on real processes was run, and the store's part has no test of its own.

It may be worth another look for disks whose syncs take many milliseconds.
