# An explicit ration, priced by its mean

The rules before these are in [classes-and-rations.md](classes-and-rations.md), which also defines the cases. They last stand in commit `2fa3fb8`.

## The problem

In long overloads the worst pair got as little as 52% of its fair share. A linear program, with tags and second lanes, also gave every pair of one grid what it had got, and refused 9.7% where we refused 11.9%.
There were two causes.

- **Prices swung.** The widening entered a link's price at once, and moves by a factor of e in seconds. Traffic took long paths to avoid links that were dear for a moment.
- **A link's price was tied to its ration.** A slow shortcut is worth three links of the way round. To cost that much it had to ration four times harder, and the pairs that used it got half a share.

## Method

A throw-away model with the real link yields and no protocol ran 70 times faster than the simulator, and found the same worst pairs at the same rates. Options were chosen on seeds 81 and 82.
Seeds 91 and 92 chose only the margin for critical pairs.

| In the model, eight long overloads | Refused | Worst pair, mean |
|---|---|---|
| Before | 10.4% | 74% |
| Freer detours | 11.9% | 72% |
| Detours for stocks far below the other path's ration | 10.8% | 71% |
| Holding up to 6 s more, to ride out the links' swings | 10.5% | 65% |
| A ration from the sum over a path | 10.0% | 72% |
| The widening's mean over 40 s in the price, and none of its present value | 9.9% | 75% |

Five searches then drove the floor's power from 2.3 to about 10, which is a threshold. So the floor became one. Nothing took the mean worst pair past 80%: tags and second lanes
take 3% to 5% of the key, and all of that falls on the pairs that are being rationed.

| Also tried | Result |
|---|---|
| Forgetting the mean whenever a link stops rationing | Worst pair 70%, against 77%. Links that are barely scarce stop often. |
| Never forgetting it | Recovery in `shortage` took 11 s, since all traffic went to the repaired links |
| An aim that grows with the present widening | It feeds on itself: 68%, against 75% |
| A lower claim for a stock that is being refused | Up to 3 points in overloads, but `shortage` fell to 85% |
| Stocks under the ration may use a link's savings | Better in deep overloads, but `shortage` fell to between 70% and 87% |
| A softer price, and rationing from 0.5 s with no gradual start | 3% fewer refusals, but 180 at a margin of 3.4%, and 19% more in `lumpy` |
| Rationing bursty links by the key that must last until the next burst | Worst pair 75%, against 50%, for a fifth more refusals in runs of 500 s. Only in the model. It is the next thing to try for bursts. |

The model missed that a device which trickles holds up to 2 s of key between draws. A link counted that as in hand while its pool was empty, and deep overloads fell to 10%. A link that rations now leaves it out.

## Critical pairs between bursts

A link kept what critical stocks had taken in the last 5 s, times the wait for its burst. But they move to links that have just had theirs, so it forgot them, and a burst can also be short.
It now remembers their peak for about a period, and keeps a quarter of a period more. The peak alone left 2 and 5 refusals in two networks of twelve. With a tenth of a period, 55 remained where critical pairs needed 80% of the bound.
A larger fixed `critical_s` would have cost smooth links too.

## Slow refusals

At 1,000 nodes, 77 of 37,785 took over 10 ms. In 36, a new stock took its destination's first greeting for a restart, for which requests wait 150 ms. In most of the rest, making room for a second path had moved the first
onto links that were known to be too low, and a stock tried that up to six times over 60 to 110 hops.

## Pairs that seldom ask

Pairs of one stock were ranked by what they had had in 10 s. Those that ask every 12 s all ranked alike, and one that always came just after another got nothing. A request now counts over the pair's whole wait.
That does not help where a key is larger than the differences between floors. Making others yield until the starved pair asks again would, but refusals would then outlast the shortage.

## Results

From `1c5170d` to `bccf5ce`, on seeds 91 and 92 of six shapes. Links also began to save key between the two, which costs refusals in a run that ends in its shortage. Runs with devices of a real size were alike.

| | Before | After |
|---|---|---|
| Deep, with bursts 20 s or 60 s apart: networks that refused critical rekeys | 8 of 24, and up to 71 | None |
| Long: all refusals | 1,874,329 | 1,789,791 |
| Long: worst pair, its mean, and how many of 12 reach 75% | 64% to 92%; 79.6%; 8 | 66% to 92%; 80.0%; 9 |
| Deep: all refusals | 967,263 | 994,491 |
| Deep: worst pair, and its mean | 14% to 70%; 42% | 29% to 76%; 53% |
| A flood between cities at 1,000 nodes: refusals over 10 ms | 0.14% | 2 of 38,047 |
| `shortage`: worst pair, and recovery | 93%, 3 s | 90%, 3.8 s |
| `shortage --duration 240`: misses | 34 | 904, or 291 with no savings |

So on fresh networks the worst pair of a long overload gained next to nothing, although it had gained 6 points on the networks that chose the rules. What held up is a twentieth fewer refusals there, and fairer deep overloads.

The short `shortage` fails because the first refusals come at 169 s, and a perfect router would last until 206 s. Early refusals are shed only up to what the shortage lacks, which is little by 240 s.
