# Threads and ticks

**Problem.** `four-cores` gives about 23,000 rekeys a second, where TLS and HTTP alone give 108,000, and Tidewater takes 5 cores for 3,000.
The aim was twice the rate of `e6b9ed0f`, and 0.6 of its CPU on Tidewater.

**Outcome.** No change to threads, wake-ups or ticks was a clear gain, so none was kept then. Quiet receipts were [later](fewer-turns.md). The patches are against `51690d1a`: [ticks and quiet receipts](../unfinished/ticks.patch), and on top of that [the engine's thread](../unfinished/engine-thread.patch).

Unless it says otherwise, a figure is from a quiet 32-core AMD EPYC virtual machine, with files in memory and a release build of 16 codegen units. Variants ran at once on separate cores, and changed places for each of three runs.
Runs were 7 to 12 s, not the 90 that the targets ask for. Neighbouring runs of one build differ by up to a tenth. Every key was checked, and one run there had violations: it is marked. So had two runs of `steady` that a busy host starved. None of those was examined.

## The roofline

| For one rekey in `four-cores` | µs | Rekeys a second on four cores |
|---|---|---|
| `do-nothing`, by an earlier measurement | 37 | 108,000 |
| Twice `e6b9ed0f` needs | 85 | 47,000 |
| The nodes take | 120 to 155 | 26,000 to 33,000 |
| Reached, since the closed loop keeps only 3 cores busy | | 19,000 to 25,000 |

In a profile on a busy host, connections were 40%, of which the kernel's `send` and `recv` were 15. The engine was 34%, the store 10%, the runtime's parking 6% and peers 5%.
Across those, trees were 7%, allocation 6% and copying 6%. No function of ours had 1.5% to itself. So the distance to the roofline is a factor of 3.5 in work, and it is spread evenly.

## Peak rate

Rekeys a second in `four-cores`, after a commit's keys had come to share a record:

| | Plain | `--standbys --idempotent` |
|---|---|---|
| `e6b9ed0f` | 21,742; 23,425; 24,862 | 10,597; 12,639; 13,725 |
| None of the changes below | 18,925; 21,333; 26,810 | 11,670; 14,253; 17,543 |
| **Quiet receipts**: word of a written or read reply causes no turn | 18,708; 21,144; 23,802 | 12,588; 13,748; 15,784 |
| Those, and **a thread for the engine** | 19,786; 23,249; 25,195 | 10,297; 15,001; 17,529 |

The engine's thread gains 6% to 10% here in the plain case. It lost elsewhere:

| | Without | With |
|---|---|---|
| `one-client-2-hops`, rekeys a second | 983; 933; 1,032 | **628; 690; 746** |
| `large-keys` | 18,327; 17,868; 18,516 | 17,560; 19,006; 19,300 |
| `hub` on 8 cores, µs for each rekey | 93; 92; 101 | **100; 103; 118** |

The guess was that an engine which stays on one core keeps its cache. On a busy host it did take 4% to 14% less at the hub, which the quiet one reversed.

An earlier build, as ratios to the same build beside it, which had the engine's thread and woke it once for each batch of calls:

| | Rate |
|---|---|
| Waking it for each call | 1.12; 1.01; 0.95 |
| One thread in all | 0.75; 0.75; 0.78, at the same CPU for each rekey |
| Two; three | 0.90, 0.84, 0.84; 1.12, 0.99, 1.03 |
| Huge pages for the heap, which cost 30 MB | 0.98; 0.98; 1.02 |
| `opt-level = 3` and thin LTO | 1.04; 0.99; 1.07 |
| Both | 1.07; 1.04; 1.12, and with standbys and tokens 1.11; 1.06; 1.16 |

One thread costs as much for each rekey as four, so a runtime for each core, with no work stealing, has nothing to win. It was not built.
The package has LTO already, and the [release build](quick-build.md) stays cheap.

**Kept,** on their shares of a profile, since each is too small to time: a mask's name is derived once (1.4% of a hub), a small reply takes one `send` in place of `writev`, and a call with no token formats no text for one (0.6%).

## The hub

`bench hub` had about 6,400 pairs, which is what 20,000 open files allow. It offers a fixed rate, so these are not capacities. The new build had the first patch.

| | Offered | Served in time | p99, ms | The hub's µs for each |
|---|---|---|---|---|
| `e6b9ed0f`, 2 cores | 12,000 | All | 43; 44; 58 | 137; 135; 135 |
| 2 cores | 12,000 | All | 37; 48; 43 | 132; 139; 137 |
| 8 cores | 26,000 | 25,787; 25,190; 23,254 | 144; 179; 890 | 93; 92; 101 |

At 135 µs two cores hold under 15,000, so 8 give about 1.7 times as much, where the target is 3. The hub uses 2.4 of them. 16 were not run: it starts four threads however many it has.
Only [shards](shards.md) can lift that. The other 32 sites took about 11 cores at that rate, so 100,000 needs several machines to measure.

The case at first gave 2% of the pairs 30% of the rekeys. Those fell behind by their own waits, whatever the hub did.

## Ticks

`bench steady --head-start 8 --duration 10`, with everything on 4 cores. Of 30,000 rekeys, 3,000 are a pair's first. On 8 cores the nodes took 5.2 to 5.5, with a median wait of 3 ms.

| | Nodes' cores | Median, ms | Missed |
|---|---|---|---|
| No ticks | 3.6 | 25; 708; 21 | 3,635; 21,711; 246 |
| The naps of `--crowded`, without its low priority | 3.5 | 37; 77; 37 | 1,958; 4,286; 1,229 |
| Up to 10 ms, by the wait for a core | 3.6 | 35; 619; 26 | 3,041; 23,870; 16 |
| That, with 8 wakings that need no tick | 3.6 | 18; 50; 16 | 5; 3,429; 416 |
| Always 5 ms | 3.4 | 30; 74; 33 | 3,142; 12,406 with **2 violations**, not examined; 5,476 |
| Always 10 ms | 3.0; 3.2; 2.8 | 60; 64; 54 | 5,339; 4,784; 555 |
| That with LTO and huge pages | 2.6; 2.8; 2.7 | 53 | 151; 2,106; 18 |
| Always 15 ms, with those 8 wakings | **2.3; 2.4; 2.4** | 96 | 2,495; 2,665; 3,085 |

The host itself was short of CPU in each row's second run: its virtual cores waited 8 s, against under 0.5 s in the others.

The patch has the best rule that was found. A tick grows to 10 ms once the wait for a core passes 1 ms, and shrinks over 5 s. A sync that is under way gets one waking before the next tick. A quiet node, or one with a partner, has none.
On a later build, for 12 s:

| | Nodes' cores | Median, ms | Missed, of 36,000 |
|---|---|---|---|
| `e6b9ed0f` | 3.5; 3.4; 3.6 | 17; 6; 10 | 2,141; 0; 0 |
| No ticks | 3.5 | 15; 10; 8 | 228; 554; 144 |
| The patch | 3.5 | 37; 20; 32 | 1,267; 74; 625 |
| The patch on 8 cores | 5.1; 5.4; 5.2 | 2.8; 3.0; 2.8 | None |

**Why they lose.** A full machine batches by itself: the same nodes take 3.5 cores of 4, or 5.2 of 8. A tick that follows the wait for a core only replaces that wait.
A fixed one does save CPU, but then rekeys miss. Those are probably the first ones, which cross a dozen ticks. That was not traced.

Letting a node with a call over 50 ms old skip its ticks made it worse, with 10,684 misses against 6,592 in one run on a busy host, since that is when CPU is shortest.
What is left to try is a second connection for a waiting call's shipment, which wakes each relay at once. A relay cannot tell from its socket that a message is urgent.
