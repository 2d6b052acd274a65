# Supply for pairs that seldom ask

Three problems, all in the simulator. In a lasting shortage, slow pairs were refused although they asked for almost nothing ([P799](../bugs/P799.md)).
Over thin trunks, half of a far pair's calls waited 80 ms for their key. And check values took up to 7% of those trunks ([P303](../bugs/P303.md)).

Each figure is one run, and these runs are chaotic: a small change of timing can move a count of refusals by hundreds. [`far_supply.py`](../measurements/far_supply.py) writes the scenarios.

## A floor for slight stocks

| Refused | Before | Others leave 0.4 s more | Slight ones borrow (kept) |
|---|---|---|---|
| Slow pairs on two rings, at a supply of 0.52, of 881 | 41 | 0 | 0 |
| At 0.26 | 88 | 0 | 0 |
| First calls there, of 216 | 5 | 10 | 19 |
| Slow pairs on a grid at 0.6, seed 411, of 1,304 | 184 | 0 | 8 |
| Pairs on a mesh with 3% to spare, of 144,000 | 0 | 79 | 0 |
| The worst pair's fair share, on a grid at 0.85 | 72% | 42% | 65% |

The last column also has the changes below. The price's leeway and larger lots each gave 71% in the last row by themselves.

**A higher floor for everyone else lost.** It holds key back on links that no slow pair needs, so thin supply became a shortage, and two scenarios' tests failed.
Lending out of what a shortage has set aside already changes nothing on a link that is not dry.

An earlier attempt gave slight stocks credit for detours. It left 9 refusals at 0.26, and cost the scarce links up to a point of their key.

Fair queues at the scarce link [were built later, and lost](fair-queues.md).

## When a far pair's key is fetched

Two cities have 968 slow stocks over three trunks, at 93.8% of the bound for 900 s, after a head start of 30 s. Waits are from each pair's third call.

| Fetched | Gaps vary by | Refused, of 57,000 | Waits over 10 ms |
|---|---|---|---|
| At once, if links hold 15 s (before) | 0 | 354 | 53% |
| | 20% | 0 | 39% |
| 2 s before the last gap is over, whatever links hold | 0 | 269 | 0.9% |
| | 20% | 74 | 9% |
| At 60% of that gap, whatever they hold | 20% | 1,177 | 1% |
| At 60%, if they hold 0.5 s | 20% | 351 | 8% |
| If they hold 1 s | 20% | 228 | 9% |
| If they hold 2 s (kept) | 20% | 23 | 11% |

A wrong guess was that fetching at 60% would cost little. In a cold start the trunks run dry for minutes, and each early key is then taken from a call that is waiting.
So a due key yields too, but only on a link that is nearly empty. A call's wait of 80 ms is better than another's refusal.

| With gaps that vary by 20% | Refused | Waits over 10 ms | p99.9 |
|---|---|---|---|
| 88% of the bound, 600 s, before | 0 | 18% | 92 ms |
| After | 0 | 0.08% | 2.5 ms |
| 95.3%, 5,400 s, head start 120 s, after | 0 of 354,588 | Under 0.005% | 2.5 ms |

Those runs left links 60 s before key that was not due. The release leaves 15 s, as before, which refused 20 of 38,000 against 2 in one cold run of 600 s. The long run was not repeated with it.

Times are not stored. After a takeover, every pair that the last run served counts as due.

## Lots

A far stock that is asked for under 24 bytes a second sizes its lot by its rate over 20 minutes and its age, whatever its path holds. Lots used to shrink as links drained, which burnt more on check values and kept them dry. That was not measured apart from the rule above.

A first version applied this to near stocks too, had no cap on a fast far stock's lot, and left links those 60 s. Six scripted tests failed, so all three were undone.

## On new seeds

One run each, with [the rules for modest pairs](fair-queues.md). The report now gives the share of both bounds. They agree for two cities, whose second lanes cross a trunk that the first could have used.

| Case | Share of the bound | Result |
|---|---|---|
| Tidewater, `--load 1.266`, seeds 8101 and 8102 | 97.2%, both | No miss in 6.8 million. That build did not yet report the second bound. |
| Two cities, seed 9301, `--load 1.015 --head-start 120 --duration 5400` | 94.8% | No miss in 388,650, and a p99.9 of 2.7 ms after first calls |
| The same, seed 9305 | 95.5% | No miss in 347,772, and likewise |
| 14,000 km apart, seed 9302, 20% jitter, 500 s after a head start of 60 s | 76% served, of a nominal 88% | From each pair's third call, none of 27,622 over 10 ms, and a p99.9 of 2.7 ms |
| 2,500 km apart, seed 9303, likewise, with four takeovers | 79% | One of 26,286 over 10 ms, and a p99.9 of 2.8 ms |

Overseas, each stock's first call is told to come back only after a round trip, which is 141 ms.

A run of Tidewater takes half an hour of CPU, and its load fell just short of 97.5%. That share, 350 nodes and checks that many lots share are still to be tried.
