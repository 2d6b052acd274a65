# Modest pairs in a shortage: floors or fair queues

A pair that asks for under half of its fair share should get 99% of its rekeys. It got 97.6%, and as little as 82% if it shared a stock with greedy pairs on links that burst ([P212](../bugs/P212.md)).

[`modest_pairs.py`](../measurements/modest_pairs.py) adds four kinds of modest pair to generated overloads of 16 nodes, at a supply of 0.5 to 0.85. Three cases have bursts, and in two the busiest link dies. Each figure is one run, and runs are chaotic.

## Three causes

| Who | Why refused | Rule |
|---|---|---|
| A **lodger**, in a greedy stock | Pairs were ranked by what they had had in ten seconds. After a dry spell the greedy had had less, so the lodger yielded to them. And its key had to be fetched just when it called. | A pair that *asks* for less than two thirds of what the others get goes first. A stock that is short keeps 4 s and one burst of such pairs' demand. |
| A **steady** pair with a stock of its own | A top-up must leave 5 s of headroom, which a link that rations never has. So each call needed every link of its path to have key at that moment. | A stock under half of the ration is topped up with no headroom. |
| A pair that **seldom** asks | It could borrow only from what a deep shortage sets aside. In a mild one, links held 100 bytes and its floor was 77. | It has no such floor. |

## Fair queues

No call can wait in a queue, so [the patch](../unfinished/fair-queues.patch) has virtual ones. Each link keeps a queue of bytes for each pair of sites, and deals out its key evenly among them, paced to its next burst. It declines a stock whose queue is not empty. Normal stocks have no floors, and prices follow the rate at which queues are served. `--tune fair_queues=1` turns it on, with so many seconds of key kept in hand.

| Seed 1: grid, halves, mesh with 5 s bursts, hub with 20 s bursts | Modest calls refused, % | Served, thousands | Missed | Worst share, % | Refusals over 10 ms |
|---|---|---|---|---|---|
| Before | 2.0, 2.0, 3.2, 2.5 | 37.9, 36.5, 41.5, 40.9 | 95, 205, 101, 631 | 62, 0, 39, 57 | None |
| Queues alone | 13.9, 10.5, not run, 7.5 | 38.4, 37.4, not run, 38.7 | 306, 102, not run, 1,518 | 19, 51, not run, 28 | 18, 15, not run, 37 |
| Queues and the first two rules | 3.1, 0.8, 1.6, 0.6 | 38.1, 37.2, 39.2, 38.8 | 506, 150, 313, 1,320 | 23, 45, 11, 44 | 90, 27, 12, 55 |
| That, with 2.5 s in hand | 1.5, 0.8, 0.1, 0.3 | 38.0, 36.6, 39.3, 38.7 | 271, 283, 222, 1,444 | 30, 12, 20, 43 | 268, 13, 3, 32 |
| **Floors and the first two rules** | 0.3, 0.8, 0.7, 0.1 | 37.5, 36.4, 41.2, 40.7 | 165, 215, 128, 614 | 64, 0, 32, 56 | None |

A worst share of 0 is a pair of sites that asked once or twice in all.

Queues are the better for modest pairs with a stock of their own: with those rules they refused 3 of about 6,000 such calls. They also leave far fewer keys on one path, and serve up to 2% more on smooth links. They lost all the same:

- A link is fair only among the stocks that it sees. One with five paths gets five shares, and the worst pair of sites got a third to three quarters as much. Floors go by what a stock gets over all its paths.
- They serve 5% less on links that burst.
- Only the link knows its queues, so a refusal takes up to six round trips.
- They do not help [P9](../bugs/P9.md): at a supply of 0.85 they missed 1,266 and 732, against 813 and 505.

## What each rule gains

| Grid at 0.6 and 0.85, seeds 11 and 13 | Lodgers, of 672 | Seldom and late, of 1,702 | Steady, of 1,680 | Served |
|---|---|---|---|---|
| Before | 14 | 31 | 105 | 166,723 |
| The first and third rules | 0 | 0 | 75 | 166,530 |
| And the second, for stocks under 0.2 of the ration, on any link | 1 | 0 | 50 | 165,965 |
| Under 0.35, where a link has begun to ration | 0 | 0 | 29 | 165,247 |
| Under 0.6, where one rations by a tenth | 0 | 4 | 30 | 164,489 |

The second rule costs about 1% of what is served, probably since the calls that it saves take long paths, and in small lots. A half was kept, since that is the promise.

**A wrong turn.** What "the others get" was first a median over calls. Twenty pairs with small keys then set it, some of them fell on each side of it, and those above lost 3%. It is now a median over bytes.

## Results

Seeds 21 and 22 of all six cases chose nothing. "Before" is `9f06c6ed`, so "after" also has other changes of those days.

| Twelve runs | Before | After |
|---|---|---|
| Modest calls refused, of 12,108 | 295, or 2.4% | 40, or 0.33% |
| In the worst run | 4.7% | 1.55%. The next worst is 0.62%. |
| Lodgers, of 2,016 | 126 | 0 |
| Seldom and late, of 5,052 | 41 | 4 |
| Steady, of 5,040 | 128 | 36, and 14 of 420 in one run |
| All rekeys served | 474,715 | 470,902 |
| Missed, which is P9 | 6,751 | 7,735 |

So the promise holds in eleven runs, and P9 is 15% worse. The steady pairs' worst run has bursts 20 s apart. Such links set no ration, so the second rule does not apply there; that is the next thing to try.
Two cities in a shortage, with only slow far stocks, refuse about the same with the first rule as without: 3,228 and 3,178.
