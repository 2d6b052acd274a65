# Overlapping commits

**The goal, no miss with 70 ms syncs, is not met.** Of 45,000 simulated rekeys, 317 to 405 still miss, where 29,919 to 33,642 did. As landed, the new seed 461 missed 335, and 551 with standbys.

## The problem

A rekey waits for a sync at each end. With one commit in flight, each call first waits for the rest of another's sync, so the median was three syncs: 218 ms.
Once that was mended, first rekeys still took three, since their keys had to be bound.

## Design

1. **Overlap** (`machine/in_flight.rs`). While commits take 10 to 95 ms, up to eight are in flight, 10 ms apart, and they end in order. A quicker or slower disk has one at a time.
   The gap grows on a machine that runs late. Overlap pauses for 2 s if it keeps making commits an eighth slower than one alone.
2. **Issue beside the bind.** With syncs over 47 ms, a call at a near stock takes a key whose bind is under way. Its reply waits for `Bound` too, and the call starts again if the bind fails.
   Calls with a token, pads and nodes with no second member do not. The trail may name more keys that no caller got.

Asking the `Check` beside the commit was not built. Under views the second member's confirmation already goes beside it, and only a node with none asks a `Check`.

In the store:

- Writes are in order under one lock. Syncs overlap, and none is reported before all earlier ones. A failure fails every later commit.
- Each sync in flight has its own open file, since Linux reports a failed write once to each. That takes 14 more descriptors, and the daemon has seven more threads.
- A power cut can tear one commit and keep a later one. So each ends with a byte that counts those in flight before it. A gap is damage if any header or commit knows that it was synced, and otherwise all after it is dropped.
- One header is left alone until the other has been synced.
- A header claims only the length that has been synced. At first it claimed an earlier commit's growth too, so a power cut could leave a journal that was called damaged.

## Figures

`keybraid simulate steady --duration 15 --sync-ms 70 --seed 7`, on `abcb3e89` or, with the pause, `8b3502da`. The work was done on seed 1. No run had a violation.
The runs with standbys also had the single round trip, which was [dropped](#one-round-trip-to-the-standby-dropped).

| | Missed of 45,000 | Median, ms | p99, ms |
|---|---|---|---|
| Before | 31,401 | 218 | 303 |
| Only issue beside the bind | 31,190 | 219 | 279 |
| Only overlap | 2,629 | 150 | 231 |
| **Both** | **317** | 149 | 161 |
| Seeds 1, 8 and 9 | 369, 317, 324 | 149 | 161 |
| `--standbys`: before, without the early issue, with all | 29,919; 2,012; **405** | 214; 151; 151 | 285; 235; 161 |
| `--idempotent`: before, after | 39,885; 2,615 | 236; 152 | 280; 236 |
| 25 ms syncs: before, after | 9; 0 | 76; 59 | 124; 96 |
| 0.5 ms syncs: before, after | 0; 0 | 1.40; 1.40 | 4.07; 4.07 |
| The same with standbys: two round trips, one | 0; 0 | 2.20; 1.80 | 5.37; 4.99 |

In four runs without standbys, all but two misses were in the first 3 s, when 3,000 pairs begin with no notice. About a third were `shortage`.
The likely cause, not traced, is that links use up their working pad, and a grant from the reserve takes several syncs.

A wrong guess was that overlap costs nothing on a disk whose syncs queue. The simulator's disk was changed for a moment to flush one group after another:

| Missed, and median in ms | 25 ms syncs | 45 ms | 60 ms |
|---|---|---|---|
| Before | 9, 76 | 1,656, 141 | 16,918, 190 |
| Without the pause | 11, 87 | 523, 147 | 27,440, 208 |
| With it | 12, 78 | 1,601, 141 | 17,503, 190 |

On real processes, `8b3502da` and the patched build ran at once on the halves of a quiet 32-core machine, three times, without LTO. Drills were `steady --head-start 12 --duration 8`.

| | Before | After |
|---|---|---|
| Missed of 24,000, with syncs slowed to 70 ms by `slow_sync.c` | 17,008; 17,076; 17,122 | **33; 29; 32** |
| `four-cores`, thousand rekeys/s | 20.7, 22.2, 21.8 | 23.1, 20.8, 21.7 |
| With standbys | 16.2, 15.5, 16.4 | 17.9, 15.8, 16.2 |

So the peak rate has no clear gain. **Gathering** was tried by spacing a late machine's commits up to 20 ms apart, and left out. The whole drill on two cores missed 22,330, 14,842 and 21,656 with it, and 10,171, 20,807 and 13,820 without.

Two of those six starved runs reported violations, whose kind was not kept. When a [review](../reviews/commits.md) repeated them, the only kind was a call that hung, as in [S11](../bugs/S11.md).

## One round trip to the standby: dropped

Keys leave only after a commit that began after their call came, so the standby's storing of that could count as its confirmation. [The change](one-round-trip.patch) saved 0.4 of 2.2 ms in simulation, and nothing clear at the peak.

But the standby may store the commit long before the active machine does. With a sync of 90 ms and a cut 3 ms into it, the standby took over and served the pair, and then the old machine sent a key with a lower ID.
Calls that overlap may be answered out of order, so the checker would excuse that. By the same steps, not staged, a slave could get an unmarked key after its marked repeat. The second round trip keeps that window to one message's flight, so it stays.

[Overlap now begins at 2 ms](commit-order.md#figures).

## Left to do

1. Size a link's working pad by the time that a grant takes, and see whether the cold start's misses go.
2. Issue early for calls with a token. A retry must then wait for the bind too.
3. Give the model in `models/commits.rs` several commits in flight.
4. A commit about a pledged stock still holds up the next until the standby has received it.
