# Collapses, and reserves that last

**Load** is demand over the bound. At `7c3bf81`, Tidewater with bursts 300 s apart collapsed at a load of 80%. On devices of 256-bit keys it
never recovered from a rush, even with bursts 20 s apart. The simulators hid this, since they handed over a whole burst as one key. A scenario can now
ask for `devices` of a real size.

## Method

A run of 1,800 s takes ten minutes, so options were tried on a throw-away model: link yields, gossip, floors, lots and second lanes, but no protocol.
It is about 50 times faster. It showed the same collapses, down to the 8.5% that tags take when shielded keys collapse. Values were chosen on Tidewater
and seeds 51 to 62 of the generated shapes in the model, and on seeds 61 to 64 in `simulate`.

The model missed one fault that `simulate` found. A link's first draw opens its session, which wiped out the wait before it. So the second
draw of its first burst made it look smooth for a whole period, and two networks of four refused at 90%.

## Why the network stayed at 60%

A burst that took several draws was the trigger. The cause is that sources paid in extra hops for key that was only passing through a pool.
To separate the two, the model was made blind to bursts. This is Tidewater with bursts 60 s apart, a rush from 50 s to 250 s, and then 90% until 900 s:

| Model | Link bytes for a byte of key | Refused after 400 s |
|---|---|---|
| Blind | 5.1 | 650,557, to the end |
| Blind, and a dry link is given up on only after its usual gap | 4.8 | 533,494 |
| That, with prices softened by a third of a burst | 4.1 | 277,455 |
| That, and a link's momentary level buys no detour | 3.4 | 8,030 |
| Not blind, with bursts up to 30% early or late (kept) | 3.2 | 0 |

A good routing burns 3.1, and 3.1 / 5.1 is the 60%. Three rules each trusted the momentary level: the price, the allowance for detours, and
the test for a dead link. Key burnt on the long paths was the key that should have lasted until the next burst, so the levels stayed extreme.
Curing one rule left the collapse in place.

The old rules did that even when they knew the period, since they counted a fifth of the bridge as spare for prices and three fifths for detours.
Both fractions had been tuned on runs of 150 s, where borrowing from the next burst is never paid back.

| Model, bursts 300 s apart: seconds from a rush's end to the last refusal | Tidewater | Mesh | Grid |
|---|---|---|---|
| Bursts counted properly, with the old fractions | 1,342 or more | 452 | 525 |
| The whole bridge is kept from prices | 540 | 452 | 328 |
| And from detours (kept) | 265 | 208 | 198 |

So there is now one meaning of spare, and two tuning values fewer.

| Also tried, in the model | Result |
|---|---|
| The last gap as the period, with gaps up to 80% early or late | 97,202 refused after the deadline. The longest recent gap (kept) refuses none on Tidewater, and up to 790 on the mesh. |
| A first burst lasts 20 s, or as long as the wait for it | 3 seeds of 10 refuse at 91%, up to 7,725. The longest gap in the network (kept) refuses none, and does as well as being told the period. |
| Softness of a twentieth of a burst, an exponential price below zero, a memory that grows with the period, finer gossip | No clear gain on 52 networks |
| No periods at all: the bridge as a leaky bucket of what arrived early | Rejected on paper. It needs the true rate, and a nominal rate can be five times off. |

## Other collapses

Generated networks were given a fault and then 90% load: a third of the links cut, all of them cut or slowed, six nodes killed, three disks wiped, a
partition, or every node restarted. All recovered, but bursty ones were slow, for two reasons. A cut ends with a long wait and a whole burst, which doubled the
expected period for several bursts. And a node that restarts sees only part of the wait for its first burst.

| `simulate`, mesh of seed 65: seconds from the fault's end to the last refusal | Before | After |
|---|---|---|
| Every link cut, bursts 60 s apart | 213 | 114 |
| The same, 300 s apart | 698 | 573 |
| Every node restarted, 300 s apart | 574 | 294 |

The last cannot be much less, since the reserves of nodes that all restart together are frozen.

## Shielded keys

They had a collapse of their own, which nobody had looked for: after a rush, 90% of their bound was never served again. The first path obeyed the rule
for detours, and the second took any path that had key. And a lot of 160 bytes spends 10% on its check value and receipt, or a third if it is a single key.
Thin pools make lots small, so the overhead grew just when key was short.

| Model, Tidewater, all shielded | Refused at 94% | After a rush, at 90% |
|---|---|---|
| The old rules | 276,031 | Never recovers |
| Lots of 512 bytes | 0 | Never recovers |
| That, with the two paths judged as one detour (kept) | 0 | 56 to 90 s |
| That, with the cheapest pair in place of the cheapest path and then another | 0 | 47 to 62 s |

The last needs a search with negative costs, and was not built. In `simulate`, a generated mesh in a rush still spent 9.9% on tags, since single keys
won each race for the last bytes. With at least 128 bytes (kept) that is 5.2%, and 14% fewer are refused. With 512 it is 3.5%, but a very slow link
would then refuse requests that it has the key for.

## Reserves

Foresight could meet m times the bound for as long as reserves and devices hold, over m − 1. These are shares of that, in the model, at twice the bound:

| Cap | Rule | Tidewater | Mesh | Hub | Cities | Grid |
|---|---|---|---|---|---|---|
| 600 s | The old ones | 71% | 75% | 101% | 87% | 77% |
| 600 s | A device's backlog does not refill the surplus | 74% | 78% | 100% | 90% | 86% |
| 600 s | That, with steeper prices for rich links | 78% | 80% | 100% | 90% | 84% |
| 1,800 s | The same | 89% | 90% | 99% | 96% | 91% |
| 2,400 s | The same, a little steeper (kept) | 91% | 92% | 98% | 96% | 91% |
| 2,400 s | Without the steeper prices | 84% | 89% | 98% | 96% | 93% |
| 2,400 s | With the device's backlog in the price | 92% | 93% | 98% | 96% | 91% |

A reserve stays full while its device has key, so the first 300 s of a rush were spent on spreading, at prices that could not tell links apart. Counting the backlog
would trust a status that devices get wrong, for one point. Steeper prices burn about 5% more key while links are rich.

The cap is paid for in memory, since a reserve is held there as well as on disk. This is a node with six links of 20 kbit/s, at `7c3bf81` on a busy machine:

| Cap | Key held | Peak memory | Disk | From start until the reserves are usable, three runs |
|---|---|---|---|---|
| 600 s | 9 MB | 40 MB | 13 MB | 108 to 144 ms |
| 1,800 s | 27 MB | 57 MB | 32 MB | 233 to 238 ms |
| 3,600 s | 54 MB | 84 MB | 60 MB | 253 to 301 ms |

It is also paid for in spread keys, which begin only once reserves are nearly full. A link that is 78% used gets there in 2.9 hours, not 39 minutes.
Of those tried, 2,400 s is the least that met 90% everywhere but on rings, whose second lanes alone cost more than that allows.

The dearest cost was one that nobody had asked about. With full reserves, a takeover copied every piece twice. And a returning standby compared its copy
a byte at a time, stalled for 170 ms, was dropped, and began again. Fast links could already hold enough for that. These are the longest waits at
four kills of a node with six links of 30 kbit/s, in `drill` on 8 cores:

| | 600 s held | 2,400 s held |
|---|---|---|
| `6ce0a17` | 40 to 47 ms | 82 to 220 ms, and 1,058 refused while the standby was not ready |
| Secrets compared by the word, and one copy | 33 to 41 ms | 77 to 112 ms |
| Key stays in its record until it is used (kept) | 18 to 30 ms | 26 to 52 ms |
| Peak memory of the busier machine | 65 MB | 185 MB |

## Results, on seeds that chose nothing

These are 189 runs of `simulate` at `9ad37e4`, with no violation. Generated networks have 30 nodes and 900 pairs, and seeds 71 to 73. The head start is one
burst and 30 s. Where second lanes cost over 2% of the bound, the load allows for them. Most runs have devices of a real size, which changed no verdict.

| | Result |
|---|---|
| 1,800 s at 97% with bursts up to 60 s apart, or 90% with 300 s: 7 runs of Tidewater, 40 of four shapes | No refusal |
| `saturation --load 1.275` | No refusal, 97.9% of the bound |
| The same at 1.2757, which is 98.0% | **13 refused** in the last 4 s. None at `b7d2ffd`. |
| Twice the bound and then 90%, on six shapes: the last refusal, with bursts 0.1, 20, 60 and 300 s apart | Median 7, 32, 61 and 247 s after the rush. **Two of 42** miss two bursts and 30 s: 36 s, and 114 s with bursts 20 s apart. |
| The same, all shielded, on four shapes | All recover, but **three** take 32, 32 and 136 s |
| Six kinds of fault and then 90% | All 72 recover. **Three** take longer than a rush may, by 1 to 19 s, each after every link was cut. |
| Tidewater shielded, at 93% and 94% of its own bound | No refusal |
| Full reserves at three times the bound, as a share of foresight | 89.7% to 95.9% on eight networks, and **86.5%** on Tidewater |

The sections below find the causes of those misses.

## Saving for the end of a shortage

The late refusals were no collapse. A rush left the pools with 1 or 2 s of key. A bottleneck of two links gains 0.1 s a second at 90% load, and wanders by 3 s in half a
minute, so about one network in twelve ran dry again. No routing helps with that. Only key that was held back through the rush does.

These are from the model, with today's rules: 72 networks of six shapes, at twice the bound for 150 s and then at 90%. The figures are how many still refuse after 30 s.

| Model | Plain | All shielded |
|---|---|---|
| Nothing held back | 5 | 67 |
| 8 s held back, by an oracle that knows when the rush ends | 0 | 9 |
| 6 s, for as long as the link's own level is low | 7 | 59 |
| A ration that aims 6 s higher, for as long as the level is near that aim | 16 | 50 |
| The same, while stocks say that they are being refused | 0, with 7% more refusals | 28 |
| 8 s set apart, while stocks say so (kept) | 0 | 19 |
| That, with the changes to shielded keys below | 0 | 4 |

A link cannot tell from its level when a rush is over, since its ration holds the level still. That is why holding 3 s in place of 1.3 s had made recovery slower.
So each booking says how much of its stock's demand is being refused. That falls within seconds, whether demand has dropped or a link is back.

- A memory of 2 s for that word, not 5 s, gave the savings back between bursts: 32 shielded networks were late with bursts 20 s apart, against 5.
- The first build drew from the device as seldom as a rich link does, because savings counted as level. Modest pairs beside a greedy one were then refused, and the worst share in `shortage` fell to 79%.
- Savings on top of what is kept for critical stocks left normal traffic too little beside them. Saving only while the link had key in hand (`3d18d24`) cured that, but all but stopped shielded links from saving.
  Now the larger of the two is kept.
- Saving 8% of what is carried (`2fa3fb8`) helped shielded keys a little. But a local shortage of 110 s on Tidewater then had 232 and 1,872 misses on two seeds, since the judge allows only 10% for all losses.
  With 6% (kept) it has 0 and about 1,300, and with none 0 and 599. With 4%, a shielded hub was late on half its seeds.
- The stocks' word is biased on very slow links, since a shipment follows a run of refusals: one of 2 kbit/s heard 60% for 40 s after a rush, and went on saving. Counting the bytes refused since the last
  shipment has no such bias, but is noisier. Over 12 seeds it was late once, by 83 s, against twice by 1 and 13 s, so it was not kept.

The price is that a deep shortage refuses 6% more of the scarce key for its first two minutes. The worst share in `shortage` goes from 93% to 90%.

Shielded keys had three faults of their own. Every stock refilled with 512 bytes, which for a slow one is minutes of demand, and together they took the whole margin for 100 s. A lot now
grows with the square root of the rate. Falling back on a small lot when a whole one did not fit cost more in check values than it saved. And the second path was sought beside the cheapest,
which may leave only a dear one. The search that could always undo hops of the first path is now the only one. Crediting the hops that it undoes gained nothing more.

Bulk still recovers slowly: with three tenths of the traffic in that class, a mesh and a grid refused it for about 60 s. Its floors are up to 20 s high, and the links must fill that far.
Floors of 6 s took that to 23 and 38 s, and the grid's worst share from 19% to 8%, so they were left.

## Reserves, again

`77fad37` was indeed the cause of Tidewater's loss. A link that is being run down counts as poor, so that others leave it to bulk, and poor links' prices are not steep.

| Share of foresight at three times the bound | Tidewater, in the model | In `simulate` | Worst bulk pair in `bulk-drain`, and a grid's flood |
|---|---|---|---|
| Before | 87% | 86.5% | 47%, 80% |
| Steepness by the momentary level | 91% | 90.7% | 40%, not run |
| By the mark that bulk must leave | 91% | | 35%, 73% |
| That, with a used-up inflow counting for more | 91% | | 45%, 78% |
| That, with a device's backlog taken slowly while the reserve is high (kept) | 93% | 91.9% | |

The momentary level also made each takeover lengthen paths. Steeper prices still gained half a point, and pricing bulk apart gained it nothing. The last row matters because a reserve
that its device keeps full says nothing: the first 150 s of a rush were routed blind.

## The last tenth of a percent

On Tidewater, check values and second lanes take 1.3% of the bound, and the rest is mostly key left in pools. Some forty settings in the model moved the share by under 0.05%.

| `saturation --load 1.277`, which is 98.08% | Refused | From |
|---|---|---|
| Lots of 160 bytes, and a price memory of 40 s | 9,933 | 1,601 s |
| Lots of 224 bytes, which still take one byte of check value | 895 | 1,682 s |
| That, with a memory of 100 s | 0 | |

Only the longer memory was kept, and only outside a shortage. With the larger lots, `links_that_are_reopening_after_takeovers_at_relays_are_no_shortage` fails. The likely cause is that a source waits
for a relay only if one of its own bookings has just gone unanswered there, and with larger lots none is under way. That was not confirmed, and is the next thing to mend.

## Rules that were taken out, to see

Most were left out of up to 18 runs of `simulate`: overloads, floods, thin supply, bursts and faults.

| Without | Result | |
|---|---|---|
| A larger second lane when two prices nearly tie | No change | Removed |
| A second search, for shielded and spread keys | Fewer refusals | Removed |
| A smaller lot for shielded keys when a whole one does not fit | Fewer refusals | Removed |
| Going round an exhausted link being no detour | The worst share in `shortage` falls from 89% to 20% | Kept |
| A price forgetting what came before an outage | `shortage` recovers in 6.9 s, not 3.4 s | Kept |
| A lot taking at most an eighth of what is spare | The worst share in `bulk-drain` falls from 44% to 22% | Kept |
| Detours of 3% being free | Up to 3% fewer refusals, but the worst share in `critical` falls from 67% to 51% | Kept |
| The price's memory (in the model) | Tidewater's first refusal at the bound comes 130 to 240 s sooner | Kept |
| Doubt about a burst's size (in the model) | 4% more refusals in a rush with bursts | Kept |

## Results with savings, on seeds that chose nothing

These are runs of `simulate` at `9fc6820`, with no violation, and devices of a real size. Generated networks have seeds 91 to 94.

| | Result |
|---|---|
| 1,800 s at 97% with bursts up to 60 s apart, or 90% with 300 s: 2 runs of Tidewater, 12 of four shapes | No refusal |
| Twice the bound and then 90%, on six shapes, with bursts 0.1, 20, 60 and 300 s apart | All 78 end in time. The last refusal is a median of 10, 15, 54 and 237 s after the rush. On Tidewater it is 12 and 20 s. |
| The same with aligned pairs, large keys, standbys, 1% of packets lost, or 60 nodes | All 30 end within 17 s |
| The same, all shielded | 28 of 30 end in time, and Tidewater in 18 s. **Two** refuse again, until 195 s and 287 s, and then never in 1,200 s. |
| The same, with three tenths of the traffic bulk | The higher classes end in time. **Bulk takes 73 to 112 s** in all six. |
| Six kinds of fault and then 90% | All 72 recover. Three on one hub take 1 or 2 s longer than a rush may. |
| Full reserves at three times the bound, as a share of foresight | 92% on Tidewater, and 91% to 96% on four shapes |
| `saturation --load 1.276`, with either kind of device | No refusal, at 97.998% of the bound. At 98.006%, 4 are refused in the last second. **Seed 2 refuses 2,868 at 97.8%.** |
| The highest of 96%, 97%, 97.5% and 98% of the bound with no refusal, on two seeds | Hub, cities and halves 98%; mesh and grid 97.5% and 98%; rings 96% and 98% |

The gap on rings is what second lanes cost, which `plan` puts at up to 3.7% on twelve such networks. Seed 82, tried on a draft, reached only **94%**.
Its refusals began at the load which `plan` gives for the cut across its rings, where second lanes cost 4.0%. Only a thinner lane would close that gap.

On real processes, on one 8-core machine, Tidewater's refusals ended 13 s after a rush of twice the bound, with 512-bit keys. None was late.
At 97% of the bound for 1,800 s, with bursts 60 s apart, all 6,704,705 rekeys were served, and the longest wait was 53 ms.

`shortage` took 5.7 and 5.2 s to recover on two seeds of five. The links that had been rationed stayed dear, and unused, until their ration had gone altogether. Since `d5e8c95` they forget as soon as they
have plenty, and six seeds take 2.2 to 4.0 s. With that, `saturation` is as above, and 48 of the rushes were run again and ended in time.
