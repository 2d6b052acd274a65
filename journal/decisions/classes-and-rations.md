# What each class leaves, and steering a ration

The rules before these are in [rationing.md](rationing.md), and last stand in commit `7c3bf81`. Long runs showed four faults in them.

| Fault | Cause |
|---|---|
| 2,505 critical rekeys refused, on links that could carry them twice over | Normal stocks left 0.18 s more than critical ones, which on a slow link is less than one shipment. Critical top-ups needed 5 s of headroom like any other, so their stocks were empty. |
| A bulk flood emptied the reserves, and a later rush had 116,611 refusals | Bulk's floor was a fixed height |
| A greedy pair cost its neighbours 74 to 214 rekeys | Its floor stopped rising at 0.6 s, too near theirs |
| Up to 2.7% of refusals took 50 ms | Both ends of an empty link promised its last bytes at one instant, and each booking waited for the other end's pad |

## Method

Options were chosen on seeds 61, 62 and 71 of six generated shapes, with 30 nodes and 900 pairs. Seeds 81 and 82 chose nothing, and are the ones
under [Results](#results). A throw-away model with no protocol ran 50 times faster than the simulator, and an evolution strategy searched it from five starts.

| Case | `keybraid generate SHAPE --nodes 30 --pairs 900 --seed N` with |
|---|---|
| Deep | `--supply 0.6 --duration-s 300 --head-start-s 20`. A tenth of the entries are then made critical, and half aligned. |
| Long | `--supply 0.85 --duration-s 1800 --head-start-s 10` |
| Flood | `--supply 1.1 --traffic bulk-flood --head-start-s 300`, with the flood from 100 s to 1,100 s of 1,300 s |
| Drain | `--supply 1 --head-start-s 600`. Normal traffic is 70% of the bound, bulk adds 130% until 900 s, and a rush then adds 80% for 300 s. |

## Critical pairs

Lower classes leave 4 s of what critical stocks take from a link, and critical stocks are topped up with no headroom. That was the first thing tried, and
it refused none. The key that is kept does not count towards the price or the widening, or the links of a cut would disagree. One critical pair that started on dry links was still
refused once, until the link enforced all that it keeps and not half.

## Bulk

A fixed floor near the top of the reserve would refuse bulk whenever the reserve was filling. So the floor is a mark that trails the level upwards,
and falls only when higher classes push it down. It stops below the surplus, or spreading would take the inflow before bulk could.

That keeps the reserve at once. The hard part was sharing what is left, since the level no longer says where bulk is short.

| Worst bulk pair | A flood of 1,000 s on 60 nodes | Grid, mesh, rings of seed 62 |
|---|---|---|
| Before, when bulk drained the reserves | 43% | 58%, 72%, 54% |
| The mark, with the price raised as the window above it empties (`b7d2ffd`), once prices were steep in large reserves | 18% | 55%, 63%, 26% |
| That, three times as steep for bulk only, with a band of 30 s | 40% | 53%, 60%, 32% |
| That factor in the price's memory, with a band of 30 s | 36% | 73%, 56%, 48% |
| In the price, with a band of 70 s | 48% | 77%, 56%, 54% |
| In the memory, with a band that grows with the reserve (kept) | 47% | 78%, 59%, 59% |

A band of 35 s on thin pools cost short floods 20 points, as bulk had to fill it first. Hence it grows with the reserve. Measuring bulk's rate over 10 s, as normal's is,
cost them 10 to 20 points too. The wide band lets a flood take up to a fifth of a large reserve, and 40 s of a small one.

## Rations

The first idea was that prices were too flat in the ration, so they were made much steeper. That was wrong: noise in the price sends traffic down long paths.

| Six long overloads, over 700 s | Refused | Worst pairs |
|---|---|---|
| Before | 391,005 | 67% to 82% |
| Holding 5 s, with the price as the widening to the power 2.5 | 570,318 | 51% to 78% |
| The same, to the power 1.3 | 429,944 | 61% to 87% |
| Holding 1.6 s, to the power 0.75, with a softer price (kept) | 389,276 | 72% to 84% |
| A flatter price still, with a memory of 200 s | 374,311 | 69% to 87% |

The last cost networks with rare bursts. All five searches came to about the same point: hold under 2 s, widen in 5 s, and measure a stock's rate over 10 s. One that allowed no
detours did as well in overloads, but refused more on thin supply.

The model missed one thing. In deep overloads small flows on long paths still got 6% of their share, and their links turned out not to be widened at all. Their mean level was fine,
but aligned pairs only ever meet the trough. Steering by the trough took the worst pairs of six networks from 6%–65% to 36%–72%.

The steep part of a floor starts at 0.5 s for a whole link. At 1 s the largest stock of a small mesh was refused 119 times at a margin of 3%. The lower floors that were kept give back some
of the gain in deep overloads.

## Bystanders: a target that cannot be met

The aim was that under 3% of refusals fall on pairs that need no scarce link. The judge finds the scarce links by cutting all traffic in proportion. Fair sharing
cuts only the large flows and serves small ones on long paths in full, so other links fill, and their large flows are cut too.

A linear program gave exact max-min shares over all routes, at nominal rates and with no overheads. In a grid where we had 23% they put 14% of their refusals on such pairs, and about 18% with 3% of overheads.
On 32 other long overloads it was 0% to 19%, and over 3% in 17. Utilities that favour short paths more still left 9%, with the worst pair at 88% before any noise.
So that aim contradicts fair shares, and the shares were kept.

## Refusals

- A booking that waits for pad which the other end has also promised is now declined at once. Declining whenever the key was not there broke the restart of a wiped node, whose
  bookings gain from waiting for the link's first block.
- With one path to a wiped destination, each shielded request drew a greeting, and each greeting counted as a fresh start, for which requests wait. Only a new incarnation's first does now.
- At 1,000 nodes the slow refusals did not change with the share of a floor that a link enforces, from a half to none. Their cause was not found.

## Results

At `cde936c`, on twelve networks of each kind and the case that first showed the fault. Runs with devices of a real size were alike.

| | Before | After |
|---|---|---|
| Deep: critical rekeys refused | 4 to 4,163, in every one | None |
| Deep: all refusals | 1,020,887 | 1,053,217 |
| Deep: refusals over 10 ms, at worst | 3.9% | 0.025% |
| Deep: worst pair | 3% to 36% | 6% in one, 30% to 60% in the rest |
| Long: worst pair, and how many of 13 reach 75% | 59% to 90%; 6 | 51% to 92%; 8 |
| Long: refusals of bystanders | 0.1% to 24% | 0.3% to 23% |
| Long: those of bystanders whose fair share is all that they ask | 0.3% to 17% | 0.2% to 11% |
| Flood: worst bulk pair, and how many of 13 reach 50% | 43% to 92%; 12 | 47% to 90%; 10 |
| Drain, seven networks: normal rekeys refused | 85,801 to 136,852 | None |
| Drain: worst bulk pair | 43% to 98% | 29% to 56% |
| A greedy pair 40 s after the links start: neighbours' rekeys refused | 74 and 82 | None |
| `shortage`: worst pair, and recovery | 87%, 4 s | 93%, 3 s |
| `saturation --load 1.275` | No refusal | No refusal |
| A flood between cities, 1,000 nodes and 50,766 pairs: refusals over 10 ms | 33 of 36,398 | 54 of 38,019 |

On real processes, on one 8-core machine, the first Deep case had 2,784 critical refusals before and none after. There 12% of refusals took over 10 ms, as hundreds of pairs ask at one
instant and the load generator alone takes up to 15 ms. With no pair aligned, none of 74,485 did.

Links with rare bursts are not fully cured. Of three Deep networks with bursts 20 s and 60 s apart, one still refused 117 and 475 critical rekeys, against 959 and 7,548 before.
`--tune critical_s=12` refused none there. What that costs elsewhere was not measured.
