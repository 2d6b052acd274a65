# Past capacity, after meeting an overload early

These are quick release builds of `867b59a1`, unless stated. The machines share two cores, the generator has six, and files are in memory. `bench overload` ran for 12 s, with a peak of 6.

**Other work ran on the same cores during most of these runs,** and took from a twentieth to two fifths of them where that was counted. The closed loop that sets capacity ran half a minute earlier, under other interference. So these figures show neither that a target is met nor, where a run is near one, that it cannot be. [The design's own runs](../decisions/meeting-an-overload.md) were mostly quieter.

## Twice capacity, our clients

| | Served, of capacity | Calls over 200 ms | Critical rekeys missed | Normal after, s |
|---|---|---|---|---|
| No standbys | 52%; 57%; 74% | 0.001%; 1.3%; 0.2% | 39; 44; 0 | 2.9; 2.6; 0.8 |
| Standbys | 69%; 88%; 50% | 0; 0.05%; 4.4% | 0; 0; 10 | 1.1; 1.2; 2.8 |
| Standbys and tokens | 58%; 78%; 76% | 2.7%; 0.04%; 1.8% | 55; 47; 182, of which 17 refused | 1.4; 0.9; 1.5 |

No call hung, and no role changed. One run of `850191d4` with standbys on quiet cores served 72%, with no late call or critical miss. The time for which an overload is expected back was then cut from 3 s to 2. In two traced runs with tokens, critical rekeys were late in episodes of 0.2 s, mostly after the peak's start, when commits took 50 to 150 ms. Other work had over a third of the cores.

Callers that ignore hints got 48% of a fixed capacity of 14,000 in one run, and those that also retry 25%, 35% and 41%. With standbys they could not be run, since 6,000 such pairs need more than the limit of 20,000 open files.

## Five times capacity

The capacity was fixed at 13,000, or 10,000 with standbys, and the peak lasted 3 s.

| | Served | Calls over 200 ms | The longest, ms | Normal after, s |
|---|---|---|---|---|
| No standbys | 79%; 61%; 63% | 0; 0; 1.7% | 164; 198; 329 | 1.1; 1.6; 1.2 |
| Standbys and tokens | 63%; 51%; 38% | 0.4%; 1.0%; 3.4% | 227; 240; 296 | 2.5; 1.4; 2.4 |

No call hung, and no critical one was refused. With one core, which is a quarter of what the load needs, one run of `850191d4` had no call over 200 ms and no critical miss, and was normal after 2.5 s. That core was then full.

## Reconnection

| | Hung | Connected pairs' misses | Normal after, s |
|---|---|---|---|
| No standbys | 0; 0 | 565; 22 | 8.0; 8.3 |
| Standbys | 0; 0 | 3,711; 8,416 | 6.4; 9.6 |

**Reconnection may have got worse, which is not traced.** Without standbys, `850191d4` did worse than the build before this work in four of five pairs of runs. In the last three, other work had about two thirds of the cores, and the generator was up to 0.8 s behind. The suspects are the door's serving of overdue callers first, and a crowd's closes counting as a surge.

| | Normal after, s | Connected pairs' misses | Hung |
|---|---|---|---|
| `bc15efe4` | 3.8; 4.0; 5.8; 5.4; 6.7 | 322; 0; 0; 0; 0 | 0; 5; 0; 0; 4 |
| `850191d4` | 5.2; 9.7; 5.3; 7.9; 9.5 | 310; 4,796; 22; 1,478; 0 | 0; 0; 4; 121; 8 |

## A handshake for each call

`bench handshakes` on 8 cores for 4 s, in turn with 0.5.0's release build.

| | Served in time, a second | Hung |
|---|---|---|
| 0.5.0 | 83; 811; 724 | 3,074; 1,979; 2,393 |
| Now | 618; 594; 768 | 0; 0; 3 |

The first of those 4 s passes before a node knows its callers' habit. `850191d4` served 920 in one run, with no hang.

## Below capacity

At 8,500 rekeys a second with standbys, on quiet cores, neither `2815e0df` nor the build before missed any. `bench near-capacity --standbys` missed 4,685 and the build before 34,324, but their measured capacities were 12,848 and 17,525, so that compares nothing.

## The targets

| Target | State |
|---|---|
| No hang in a reconnection | Not met: four runs had none, two of them with standbys, but three on a far busier host had 4 to 121. Connected pairs still miss, and a restart under 11,000 callers was not run. |
| Twice capacity | Not met in three runs of three in any row. Callers that retry get about 40% at best ([P2428](../bugs/P2428.md)). |
| Five times, or a quarter of the CPU | Nothing hung. With standbys and tokens, two runs were normal only after 2.4 s. |
| Nothing worse below capacity | Not met: [P3606](../bugs/P3606.md). Closed loops and Tidewater were not compared. |
| A gateway at twice capacity | Not run |
| Large calls | Met in seven runs of nine with syncs of 30 ms, and not with 60 ([P3604](../bugs/P3604.md)) |
| No exception to "No call hangs" | Not met: [S11](../bugs/S11.md) and [P3605](../bugs/P3605.md) |

## What stands in the way

**A refusal's cost.** Traces with nothing admitted show about 40,000 refusals a second filling two cores, which is 50 µs each with a standby's second tries. A retrying pair asks about six times a second even when each refusal is held. At 35 µs that is 220 µs a second, against 675 for a pair that is served five times. So two cores serve about 1,300 of 6,000 such pairs, or 42% of capacity, and the best run had 41%. Half needs a refusal of under 31 µs.

**A machine that does not run.** In S11's script both machines run for 1 ms in 600, and 294 of 297 calls hung. Refusing its 128 callers takes at least 4 ms, so no rule in the node can answer them within a second.
