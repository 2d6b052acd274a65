# Where the time goes, after the work on speed

[The table of 0.5.0](where-the-time-goes.md) is where that work began. It has the method.

## The question

On separate machines a rekey made seven round trips where four are needed, and took 1.7 to 2.1 times the limit. With fewer trips and less CPU, how near the limit is it at full size? Do the slowest 1% wait less, are takeovers cheaper, and at what load does it break now?

One host cannot say. Its loopback has no round trip to save, and 108 processes share its cores and its disk. The simulator counts trips, but only guesses at stalls.
The smallest set that can is the one used before: 96 site machines, 12 relays, two for the link simulators and eight for the applications. Release 0.5.0 runs in turn on the same machines, since they differ from day to day.

## The answer

**The typical rekey took 1.8 to 2.6 times the limit, so the target of 1.5 is missed.** Release 0.5.0 took 2.2 to 2.9 times on the same machines, and the ranges overlap.
The trips that were removed are gone: a call's wait for a confirmation fell from 5 to 8 ms to 1.4 to 2.4. But these hosts were far busier than last time. **A tenth of the machines had a quarter or more of their CPU stolen,** and 1% of bare exchanges took 30 ms, where they had taken 17. So a rekey mostly waited for a stalled machine, and this run says little about quiet ones.

## The table

Tidewater at full size, with standbys and tokens, on `2a86b54e`. That is a release build with 16 codegen units and no profile, beside a true release build of 0.5.0. Later commits changed overload, the audit trail and a deed's way past a stalled standby.
Each ran three times for 60 s, in turn, on seeds 4171, 5281 and 6393. Semicolons part the runs, and rows without them are of the second. Slashes part when half had finished, 90% and the last.

| | `2a86b54e` | 0.5.0 | The limit |
|---|---|---|---|
| **The typical rekey, ms** | **38.1; 37.4; 25.0** | 42.5; 31.8; 32.6 | Four exchanges and two syncs at their medians: 14.7; 14.6; 14.3, and for 0.5.0's runs 14.6; 13.5; 14.5 |
| Times the limit | **2.6; 2.6; 1.8** | 2.9; 2.4; 2.2 | |
| The mean, over the same sum of means | 1.8; 1.8; 1.4 | 2.2; 1.8; 1.7 | 23 to 26 ms, and for 0.5.0's runs 22 to 27 |
| The slowest 1%, ms | 153; 174; 127 | 283; 132; 155 | Of single bare exchanges: 25 to 37 |
| The longest, ms | 534; 574; 487 | 1,100; 486; 598 | Of those: 180 to 319 |
| Keys wrong, reused or lost, of 180,000 | None | None | |
| Rekeys missed | **475; 1,110; 456** | 3,383; 375; 819 | |
| Needless takeovers | 4; 4; 3 | 2; 2; 3 | |
| Nodes' CPU for a rekey, ms | 3.63; 3.58; 3.65 | 3.76; 3.69; 3.81 | |
| **Phases** | | | |
| Start, until a machine is in step, s | 1.68 / 1.85 / 2.08 | | About 0.1 |
| A whole rekey, ms | 37 / 87 / 574. The sites' medians are 34 / 47 / 70. | 32 / 69 / 486 | 14.6 |
| `enc_keys` in the node, mean ms | 19.6; 19.5; 14.5 | 21.6; 16.7; 18.0 | An exchange and a sync: about 7 as a mean |
| `dec_keys` in the node | 12.6; 14.8; 10.5 | 15.7; 12.5; 14.0 | The same |
| Of each, for a confirmation or passing the call on | 1.4; 2.2; 1.5 | 7.5; 5.9; 6.4 | None |
| Calls that the standby passed on | 2%; 2%; 2% | 15%; 10%; 14% | None |
| **The mean rekey, ms** | 44.6; 46.5; 32.6 | 57.6; 39.1; 41.3 | |
| Waiting for commits, here and at the standby and recorder | 29.1; 29.3; 22.1 | | |
| Waiting for confirmations, or passing a call on | 2.8; 4.5; 3.0 | | |
| On the applications' lines, with TLS and the generator's timer | 12.3; 12.2; 7.6 | | |
| Computing, and in queues | 0.5; 0.7; 0.4 | | |
| **An active machine's two cores** | | | |
| Computing, in the node's process | 6% / 10% / 14% | 7% / 11% / 14% | |
| Sending: the kernel, the tunnel and the probes | 12% / 17% / 20% | 13% / 19% / 22% | |
| Stolen | **8% / 33% / 50%** | 7% / 24% / 42% | |
| Idle, at the median | 75% | 71% | |
| On disk: time in syncs, beside those | 9% / 23% / 31% | 12% / 22% / 30% | |
| **Why the last were last** | A stalled machine. A bare sleep was late at one of its sites or its generator for **100% of the slowest 1%**, and for 78%; 75%; 45% of typical rekeys. | | |

## More load

Loads are built [as before](where-the-time-goes.md#more-load), with a tenth of the flows three times as busy. Each ran once, for 30 s. No key was wrong, reused or lost.

| Rekeys a second | Median, ms | p99, ms | Missed | Calls a second at the busiest site | Calls unanswered for 1 s |
|---|---|---|---|---|---|
| 12,000 | 44 | 493 | 3.9% | 2,000 | 1 |
| 24,000 | 73 | 565 | 18% | 4,000 | **314** |
| 36,000 | 67 | 751 | 29% | 6,100 | **1,086** |
| 36,000, on 0.5.0 | 69 | 1,480 | 25% | 6,100 | **10,212** |
| 48,000 | 64 | 1,889 | 40% | 8,100 | **33,655** |

**It breaks at the busiest sites, by 4,000 calls a second on two cores,** as before. The node then has 0.7 cores, the network 0.8, and 0.3 are stolen. About 29,000 rekeys a second are still served in time.
At the highest load, all but 1,125 of the unanswered calls were at two of the eight generators, which were themselves up to half a second behind. The rest are [S2420](../bugs/S2420.md). At 36,000 machines took over needlessly ten times, and three times on 0.5.0.

## Faults

Tidewater's own load, one run each. A machine is back after 3 s. Stalls alone miss hundreds of rekeys in a run here, so only the pauses' difference is clear.

| Active machines | Build | Until the standby is active, ms | The site's longest wait, ms | Missed at that site within 1 s | Missed in all |
|---|---|---|---|---|---|
| 48 killed in turn | New | 41 / 67 / 326 | 184 / 319 / 584 | 197 | 1,610 |
| | 0.5.0 | 42 / 68 / never | 227 / 392 / 525 | 223 | 1,324 |
| 48 paused in turn | New | 102 / 195 / 295 | 263 / 550 / 687 | **471** | 1,965 |
| | 0.5.0 | 92 / 177 / never | 389 / 668 / 1,005 | 1,790 | 3,603, and 2 calls hung |
| All killed at once, three times | New | 79 / 137 / never | 326 / 430 / 469 | 2,533 | 4,275 |

## The hard cases

None is new.

| Case | Bug |
|---|---|
| A starved standby was dropped about once a second, and twice its partner was killed just then. The site was down until the restart. | [S2417](../bugs/S2417.md) |
| Stalls cause takeovers with no fault, and perhaps more than on 0.5.0: 11 against 7 in the table's runs | [S2416](../bugs/S2416.md), [P2435](../bugs/P2435.md) |
| Past capacity on a starved machine, calls hang | [S2420](../bugs/S2420.md), [S11](../bugs/S11.md) |

## What stands in the way

| In the way | The measurement | What might remove it |
|---|---|---|
| Any of a rekey's five machines, or its generator, holds it up by stalling | Machines are three quarters idle, and 45% to 78% of typical rekeys met a late sleep. The simulator, with no stalls, [gives 1.24 times the limit](../decisions/round-trips.md). | Cores that no other guest takes. A rule of two disks in three would hide only the standbys' stalls. |
| A token's fifth trip, to the recorder | `enc_keys` waits 4 to 7 ms longer than `dec_keys` | [Not waiting for it](../decisions/round-trips.md), which narrows a promise |
| The tunnel's CPU at a busy site | 0.8 cores, against the node's 0.7 | A real network |

The machines cost 118 core-hours. [`apart`](apart/__main__.py) has the steps. Its Python crashed as it ended on one host, after saving that run's record.
