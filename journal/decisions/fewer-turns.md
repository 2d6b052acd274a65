# Fewer and shorter turns

**Problem.** The redesigns after 0.4.0 took [23% more CPU on Tidewater](../measurements/first-redesigns-after-0.4.0.md), and nobody knew why. The aim was 0.6 of 0.4.0's CPU there, and twice its rate in `four-cores`.

**Outcome.** The cause is the recorder's sync, which [L1260](../bugs/L1260.md) needs. Three changes won back 7%, which is over half of what was left. Both aims are missed by far.

## Where the difference was

`bench steady` on 8 cores each, at once, on a busy host and one real disk. These are counts from `/proc`, over 6 s, in two runs.

| For one rekey | 0.4.0 | `9f06c6ed` |
|---|---|---|
| Nodes' CPU, µs | 1,680; 1,780 | 1,990; 2,110 |
| Of that, main threads | 1,300; 1,390 | 1,490; 1,590 |
| Disk threads | 310; 320 | 410; 430 |
| Runs of the disk threads | 7.7; 7.1 | 10.9; 10.2 |
| Commits, in the second run | 2.7 | 3.9 |
| Runs of the main threads | 7.8; 8.5 | 8.8; 9.0 |

A call woke its engines six times, where it had taken four: for the request, its own sync, the recorder's message, that one's sync, and two answers. The recorder answered once on receipt, and again once stored.
The other suspects were small in a profile. The histograms are 0.5% of `four-cores`, and the shedding 0.3%. The allocator's share had not grown, and there were half as many page faults. Locked memory and the log record were not switched off alone.

Timing each turn gave the engines 2.15 of the main threads' 4.7 cores, in 31,000 turns a second. A poll with nothing to do took 5 µs warm, and 30 µs after a sleep.

## The roofline

| For one rekey on Tidewater | Count | µs each, as measured | µs |
|---|---|---|---|
| Syncs: each of two entries on two disks | 4 | 100 | 400 |
| Wakings: request, entry, recorder's sync and answer, for each call | 8 | 95 outside the engine | 760 |
| The work of a rekey, as in `four-cores` | | | 130 |
| **Floor with these promises, no waiting, no supply** | | | **1,290** |
| The aim | | | 1,070 |

So the aim lies below the floor, unless calls wait for each other, and [that has lost](threads-and-ticks.md). A node gets 100 calls a second, so few share a sync by chance.
`demo` at a quarter of the load needs about 1.5 cores for calls, and nodes that fill their pools take 1.3 more. That is over two cores. It was not run.

In `four-cores` the kernel takes 30%, TLS and HTTP about 20% more, and the engine 32%. Twice the rate needs 85 µs a rekey with every core busy. It takes 140 to 150, and a quarter of the cores stay idle, since 256 callers each wait for a chain of five wakings.

## What was kept

| Change | What it saves, from the counts above |
|---|---|
| **A commit's end wakes nobody** if it holds only the node's own batch, and a recorder within 5 ms is about to answer. The next turn takes it, dated as it happened. | Up to 2,700 wakings a second, or about 5% |
| **A turn that only records for another node** polls only the recordings and the disk | 30 µs in up to 7,700 turns, or about 3% |
| **Word of a written reply** waits for the next turn | About 2,500 turns, or 1% |
| No range is allocated to find that no application has a recovery node | 0.4% |

Only the first three together were timed on a quiet machine. On the busy one the first alone gave 5.83 cores against 5.97, in one run. The simulator takes no poll after such a commit either, so the fault search covers the first two.

Four builds ran at once on 8 cores each of a 32-core AMD EPYC virtual machine, and changed places. Files were in memory, and on Tidewater a sync slept for 0.55 ms. All are `20d50e58` but the first, with 16 codegen units.
The host held the machine up for 22, 11 and 1.4 s in all, so only each third run was quiet. Nothing was missed, and no key was wrong.

| | Tidewater's cores, 15 s | Its median, ms | `four-cores`, 10 s | `one-client-2-hops`, 4 s |
|---|---|---|---|---|
| 0.4.0 | 5.65; 5.44; 5.37 | 5.8; 4.6; 4.3 | 21,354; 21,770; 21,618 | 970; 1,061; 1,049 |
| Without the three | 6.39; 6.31; 6.22 | 8.8; 7.4; 6.6 | 21,258; 19,284; 20,766 | |
| **With them** | 6.03; 5.70; 5.80 | 7.9; 5.9; 5.7 | 22,172; 19,654; 20,075 | 812; 880; 1,001 |
| That with thin LTO and `opt-level = 3` | 5.86; 5.69; 5.49 | 7.2; 5.6; 5.2 | 23,207; 20,494; 21,230 | 965; 900; 1,036 |

## What was not

| Option | Result |
|---|---|
| LTO in the release profile | 5% more at the peak, and 3% less CPU. The package has it already, and it would [nearly double the first build](quick-build.md). |
| [A runtime of its own](../unfinished/engine-runtime.patch) for the engine and its peers, in a patch of switches against `20d50e58` | `four-cores` 21,157; 20,905; 22,846, and with two other threads 21,561; 20,338; 23,037. One client got 785; 822; 896. |
| A busy engine goes to the back of its thread's queue, in that patch | 22,021; 20,684; 21,625, at about 7% less CPU for each. |
| Sockets polled every 7 tasks, not 61 | 22,428; 19,849; 22,592 |
| Huge pages for the heap | No gain in either case on the busy host, for 130 MB more a node |
| No header in each commit | A tenth of the disk threads' time, or 2% in all, and a damaged journal could pass for a torn one |

The second to fourth ran just after the table above, with no plain build beside them, so their 4% or so is within the drift. They need repeating before any is kept.

**Wrong guesses.** That a busy host can compare two builds on Tidewater: at 6 cores of 8 a saving goes into smaller batches, and shows only in the wait. And that `four-cores` can be studied beside builds at idle priority: its threads do not preempt them, and the generator ran in bursts 8 ms apart.

[A later census](wakings.md) removed more of the turns for syncs.

**Left to try.** A stock is topped up 18 keys at a time, and each shipment takes about 20 messages, or an eighth of the CPU. A recorder's beats are 500 messages a second.
