# Prices with a memory, and floors that widen

The rules before these are in [routing.md](routing.md), and last stand in commit `b6da9f1`. Once the judge was exact, it showed that they
refused 25,691 rekeys at 97.9% of the bound, gave the worst pair 54% of its share in a local shortage and 36% in a wide one, and refused bulk
traffic that had the links to itself.

## Method

A throw-away model had the real link yields, gossip steps, lots, check values and second lanes, but no protocol. It ran 30 times faster, and
agreed with the simulator: 1,186 refusals against 1,227 on bursty Tidewater, and a worst share of 63% against 65%. Values were chosen by hand and
by an evolution strategy on Tidewater and seeds 31 to 36 of six shapes. Seeds 41 and 42 are the ones reported. They chose nothing but the rule
by which a link forgets its widening.

| Case | `keybraid generate SHAPE --seed N` with |
|---|---|
| Thin | `--supply 1.03 --duration-s 200 --head-start-s 10`, at the load that gives a margin of 1.03 |
| Bursty | `--supply 1.1 --duration-s 150 --head-start-s 20` and `burst_s = 20`, at a margin of 1.05 |
| Overload | `--supply 0.85 --duration-s 200 --head-start-s 10` |
| Flood | `--supply 1.1 --traffic bulk-flood --duration-s 300 --head-start-s 10` |
| Repair | `--supply 1.08 --duration-s 240 --head-start-s 10`. The busiest site loses its fastest links from 30 s to 170 s, until it has 80% of its demand or two links. |
| Bound | `--supply 1.025 --duration-s 1800 --head-start-s 30`, at a margin of 1.037 |

## The idea

Max-min over all routes is the limit of a market in which a link's price rises steeply as the rate that it allows falls. Widening a link's floors
alone does the opposite: the link holds more key, looks cheaper and draws more traffic. So a widened link is priced by its level over its widening.

## What was tried, in the model

Shares are the worst and the median run's worst pair, on seeds 31 and 32. The overloads include Tidewater at load 1.5.

| Design | Overload | Flood | `shortage` | Thin: refused |
|---|---|---|---|---|
| One ration for the network, from the price-weighted mean of all levels | 58%, 77% | 15%, 46% | 64% | 16,441 |
| The same, with bands three times as wide | 58%, 74% | 29%, 49% | 84% | 18,976 |
| Widening by link, not priced | 20%, 36% | 22%, 44% | 86% | 15,337 |
| Widening by link, priced, with the floor on a path's mean level | 46%, 75% | 22%, 45% | 84% | 22,222 |
| The floor on each link, with no widening to speak of | 48%, 78% | 47%, 70% | 60% | 9,200 |
| That, widening when stocks report refusals | 55%, 72% | 47%, 70% | 85% | 12,981 |
| That, widening while the link is nearly dry (kept) | 63%, 79% | 47%, 70% | 86% | 11,250 |

The first starved a site with very slow links altogether: its links were too few to move the mean. The last needs no word from the stocks.

| Also tried | Result |
|---|---|
| No memory, and a price to the power 1.5 | 15,863 thin refusals against 8,855, and 24% more in bursts |
| A memory to the power 3 | Slow swings: five times the refusals after a repair |
| A price that leads the level, or counts the bridge at the link's real use | Worse on thin supply and in bursts |
| Random noise on each source's prices, against herding | No gain at 15%, and a loss at 40% |
| Lots of 32 bytes, to keep less in stock | 2.5 times the thin refusals, since a check byte is then 3% |
| Lots of at least 160 bytes, not 128 (kept) | With lower stocks, tags fell from 0.81% to 0.72% and load 1.275 from 6 misses to none. The rule for a check's length is the same. |
| Dropping all widening when any link revives | Halved the refusals after a repair. It needs news for the whole network, and narrowing in 1 s gained as much. |
| A second of softness for the price in bytes, for slow links | The worst share fell to 0. Counting every link as at least 640 bytes a second works. |

A flow solver at every node was not built. An earlier study found that it halved bursty misses and made shares worse, and it would not scale.

## Floods

| 18 floods, seeds 31 to 33 | Worst, median | Under 60% |
|---|---|---|
| Commit `21370e5`, roughly | 33%, 63% | 7 |
| Detours judged by key above the floor, a wider bulk band, and a more common measure for floors | 50%, 76% | 3 |
| That, with the memory's power at 5/4, not 1 (kept) | 58%, 77% | 1 |

The steeper memory costs 8% more bursty misses, and slowed recovery: links that had been widened stayed dear, so all traffic rushed to the
repaired one and kept it dry. A link that is no longer widened therefore forgets that it was. A bulk gap under 1.5 times the normal floor
shared a little better, but let bulk through while normal requests were refused.

## Last changes

| Change | Why |
|---|---|
| Widening over 50 s, not 25 | Fast widening swung: 11% more refusals in a small overloaded grid, and a worst share of 54% against 63% |
| Half the floor until a link has been nearly dry | The largest stock of a small mesh was refused 0 to 5 times at a margin of 3.4%, by the luck of the tuning. Now never, at five settings. With lower classes halved too, bulk got in while normal requests were refused. |
| Spreading keys on a price for the surplus | Spreading only when the usual path was full did it for 62% of keys over 3,000 s, since scarce links sat at the threshold. Now 99.9%, over 1,200 s. |

## What is still missed

- **Bursts at a margin of 5%.** In a run of 150 s that margin is mostly the key that links hold between bursts. Using it means following the bursts
  with longer paths, which burns more than it frees. Freer detours cut the misses of most networks and made Tidewater collapse (139,849 against 47,200).
- **Thin supply** fails where the second lanes alone cost 4% to 6% of the bound, which the judge does not allow for, and on Tidewater, where
  tags and second lanes take half of the margin and the rest would need empty pools with perfect routing.
