# Routing, admission and lot sizes

All figures are from `keybraid simulate` on Tidewater unless they say "model". The model was a throw-away program of
60 lines with links, stale prices and lots but no protocol. It ran 100 times faster, and was used to choose what to try.

## Which path

The highest load with no miss over `saturation` (1,800 s), on the real protocol. The two simpler rules are in commit
`50f9820`. All three send a thin second lane and obey the same floors.

| Rule for the first lane | No miss at | First load tried with misses |
|---|---|---|
| A fixed path of fewest hops | 0.20, or 15% of the bound | 0.27 |
| Three disjoint paths, chosen in proportion to their thinnest pools | 1.03, or 79% | 1.10 |
| The cheapest by 1 / key left | 1.27, or 97.5% | 1.275: 25,691 refused of 6,885,000 |

The goal of 98% was missed. At load 1.27, digests and check values take 0.8% of the link key that is used, and the second
path costs 0.6% of the bound. The other 1.1% is key left in pools and stock at the end, and paths that a price of 1 / level chose and the
optimum would not. Those two were not measured apart.

## The first admission rule collapsed

Floors by class and by a stock's own rate gave priority and fairness, and passed `shortage` and load 1.24 at once.
But a refused stock simply took the next cheapest path. At load 1.5 the mean cost of a key rose from 791 link bits to
1,003, and with a 10 s head start even load 1.27 served only 1.10 times the base load. Fifteen settings of exponents,
offsets and lot sizes all served between 0.98 and 1.12. That ruled out tuning: the fault was the free detour.

| Model, load 1.5 | Load served | Slowest flow that was refused, keys/s |
|---|---|---|
| Free detours | 0.89 | 1.3 |
| A ceiling on a path's price | 1.34 | 0: long paths starve |
| A ceiling that falls with the stock's rate | 1.29 | 4.9 |
| The same, with a slowly integrated price | 1.24 | 3.9 |
| No detours at all | 1.29 | 2.5 |
| Detours only over links with 5 s to spare | 1.28 | 2.5 |

The ceiling that falls with rate was fairest. It was dropped because it makes one large flow leave many seconds of key
on every link, which small networks and short head starts cannot afford: in the model, a milder form of it refused
15,546 rekeys at supply 1.06. "No detours" refused 159 there. The last rule, telephony's trunk reservation, was kept.
On the real protocol load 1.5 now serves 1.33.

The price of that choice is fairness when the whole network is overloaded: the worst pair of sites got 40% of its
share at load 1.5, and 16% and 30% in two generated bulk floods. The checker's shares are approximate there. In
`shortage`, where they are exact, it got 66%.

## Lots mattered more than prices

With lots of a fixed 10 s of demand, stocks took most of a 10 s head start at once. Tying the lot to the seconds of key
on its path took the model's refusals at load 1.255 from 36,178 to 234, and at supply 1.06 from 139 to 0. No change of
exponent, offset or gossip period came close. Large lots are what saves CPU, so they grow with the square of the holding.

Shipments ahead of need leave some headroom. Without it, `shortage` took 5.4 to 6.4 s to recover. With 0.6 s of it,
simulation gave 4.7 s, but a drill gave 5.3 s and so one miss. Over four seeds of a shorter shortage, 1.5 s of headroom cut
recovery from 2.3–4.3 s to 1.5–2.3 s at no cost in fairness. A narrower band did as well, but took the worst share from 63% to 59%.
The value kept then was 1.2 s. At 1.4 s a small network with all its links cut still served the odd request 20 s after its
first refusal, and the test of a drained network failed.

## Bursts

`lumpy` passed from the start, but with a head start of only one burst it refused 21% of rekeys at supply 1.28, for
good. A link just after a burst looked rich, and drew detours.

| Price counts | Refused at load 1 |
|---|---|
| The level, plus what is probably waiting in the device | 21%, without end: prices were too flat to steer by |
| The level, less what must last until the next burst; detours ignore that | 20%, without end |
| The same, and detours must leave it too | 0.6% of 90 s, and none after 40 s |

The last was kept at first. At supply 1.07 with that head start it still refused 6% to 14%, depending on how softly the price
rises. The links' first bursts are partial, so a node cannot yet tell how large a burst is.

## Thin supply, a second pass

The rules before it are in commit `be74ee9`. Options were tuned on Tidewater and on seeds 3 and 21 of the generated shapes.
Seed 22 was run only on the finished rules, except that bulk's band was chosen again after it. The generated cases are:

| Case | `keybraid generate SHAPE --seed N` with |
|---|---|
| Bursty | `--supply 1.07 --duration-s 200 --head-start-s 20`, then `burst_s = 20` |
| Thin | `--supply 1.06 --duration-s 200 --head-start-s 10` |
| Repair | `--supply 1.06 --faults cut --duration-s 300 --head-start-s 10` |
| Flood | `--supply 1.1 --traffic bulk-flood --duration-s 300 --head-start-s 10` |

| Seed 22, before and after | mesh | grid | hub | cities | rings | halves |
|---|---|---|---|---|---|---|
| Bursty: misses of about 600,000 | 2,994, 2,491 | 6,999, 4,591 | 916, 690 | 1,103, 893 | 17,890, 6,713 | 3,041, 2,228 |
| Thin: misses | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Repair: misses | 0, 0 | 144, 30 | 1,209, 1,196 | 0, 0 | 937, 187 | 0, 0 |
| Repair: recovery, s | 2.2, 2.0 | 41, 41 | 95, 95 | No refusal | 90, 84 | No refusal |
| Flood: worst share, by the checker | 15%, 23% | 20%, 24% | 18%, 84% | 27%, 28% | 4%, 8% | 27%, 57% |
| Flood: worst share, exactly | 22%, 57% | 49%, 66% | 20%, 39% | 34%, 85% | 12%, 32% | 31%, 56% |

Three cases got worse. The hub's flood has 64 misses after it ends, where it had none. Thin rings of seed 21 went from 162
misses to 258. With all of the thin traffic made bulk, the mesh went from 1,222 to 1,477 and the hub from 81 to 145.

### Bursts

The collapse had two causes. The price's softness was a sixth of the bridge, so a link with nothing to spare became many times
dearer as its burst drew near. And a link that had run dry counted as empty, so going round it was no detour.

These are misses in `lumpy --head-start 20 --load 1.2`. Rows are comparable only within a group.

| Over 120 s, with nodes told the true period | Misses |
|---|---|
| The old rules, not told | 47,148 |
| The bridge from the period, with the old softness | 69,843 |
| Softness of a tenth of a burst | 10,095 |
| That, with no penalty for detours | 141,103 |
| That, with shipments ahead of need leaving the bridge | 12,058 |
| That, with stocks of 5 s in place of 2 s | 13,740 |
| That, with the price averaged over 20 s | 10,095 |
| That, with a detour's penalty graded by its extra price | 8,950 |

| Over 100 s, not told | Misses |
|---|---|
| Burst and bridge from the last block's size | 11,480 |
| Both from the last gap, and 15 s after the first block (kept) | 6,740 |
| That, with graded detours | 8,716 |

Making it a detour to avoid a dry link took bursty rings of seed 21 from 47,687 misses in 120 s to 10,252. Together with
a higher floor it costs `lumpy --head-start 20` at load 1, which has 1,335 misses against 508 without and 2,369 before. A
cap of twice the price on detours gained 6%, which was not worth a rule.

No option came near zero, even with the true period: the best had 5,869 misses in 100 s, most in the first 30 s. With one
burst of head start each link holds just what must last until its next, so stocks and floors come out of a 7% surplus.

### Fairness

The checker gives each flow one route across the scarce links. In a network-wide overload that is far off: it gave half of
one flood's flows a share of nothing. So a throw-away linear program worked out exact shares, by progressive filling over all
routes at nominal rates, for 130 to 200 s of a flood. The unfairness was real too.

Bulk's band put 0.25 s between one doubling of a stock's rate and the next, which is less than a level's noise.

| Worst exact share, seed 3 | grid | mesh | Misses with all traffic bulk, thin mesh of seed 22 |
|---|---|---|---|
| 4 to 6 s, over 8 doublings | 11% | 21% | 1,222 |
| The same, with detours free up to 1.3 times the price | 25% | 18% | |
| 4 to 16 s, over 6 | 34% | 51% | |
| 2.5 to 10 s, over 4 | 43% | 58% | 3,866 |
| 1.8 to 7 s, over 4 | 45% | 60% | 896 |

The last let a few bulk requests through while normal ones were refused, so 2.5 to 7.5 s was kept. A band of 4 to 8 s
removes the hub's 64 misses, but takes the mesh and halves of seed 22 just under 50%, and the all-bulk mesh to 2,358.

Tidewater at load 1.5 stays at 41%, against 40%. A normal band of 0.15 to 1 s gave 52% but served 3% less. It was not tried
again once avoiding a dry link had become a detour. About 1,800 refusals still fall on pairs that need no scarce link.

### Recovery

| Repair, seed 3: recovery in s | grid | rings |
|---|---|---|
| The old rules | 11.5 | 8.7 |
| Graded detours; an averaged price | 12.1; 14.0 | 6.8; 7.7 |
| A normal band up to 4 s | 22.5 | 15.2 |
| A normal band of 0.15 to 0.6 s | 8.0 | 3.7 |
| 3 s of headroom | 12.0 | 5.4 |
| That, no detours ahead of need, and a band of 0.5 to 1.3 s (kept) | 6.0 | 3.5 |

A narrow band recovers sooner and shares worse: with 0.15 to 0.6 s, `shortage` recovered in 0.8 s and its worst pair got 49%.
The rules kept give 2.1 s and 57%, against 3.6 s and 65%.

The long tails are not the band's. In the hub of seed 22, one site's two links stayed near 1.3 s for 90 s after the repair, so all
that they made was being used. Riding that out needs key that is held back through the shortage and released at its end. No
rule for that was tried.

### The bound

With these rules load 1.27 has no miss, where it had 5,882. It burns 807 link bits a key. Thinner second lanes with smaller lots
gave 806, and a steeper price 824. Blending each price with its average over 20 s gave 802, but bursty networks missed 7% more,
and it needs another number in every report, so it was left out.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/routing.md) leaves out.

A link's ends outrank any false report of it that reaches them. One whose version is too high to outrank lapses, and they report afresh after 20 s.

A link is dearer the less it has to spare
now, which answers a dip, and the less it has usually had over 100 s (40 s in a shortage), which shows what is scarce. Both ends keep that figure, so it outlasts a restart of either. In a node's first minute its prices are sharper, since after a blackout all links are nearly empty. Nodes within 8 hops hear when a level moves by 5%, and the rest when it halves, doubles or fails. They hear of a failure 200 ms later, by when a takeover is over and costs them little.

A link expects the longest of its recent gaps. A burst counts once, however many draws it takes. Until it has seen two, it expects the longest gap in the network, and at least 20 s.

### Reserves

A link keeps up to [`reserve_s`](../../docs/configuration.md#nodetoml) of key for a rush or a cut fibre. Reserves last longest if all the scarce links run out together, so large ones are priced more steeply.
A nearly full one takes its device's backlog slowly, so that a rush shows in its price at once.
A link **holds** for its critical and guaranteed stocks what they would take in ten minutes, up to half of its peak. Normal and bulk traffic see only the rest. A peak that critical stocks have spent no longer counts, nor one from before its leader restarted.
The top 90 s of a reserve, or its top sixth if that is less, is **surplus**: key that would soon be thrown away.

### Paths

A shipment has two lanes, and every key has bytes from both. The first takes the cheapest path. The second takes the cheapest that shares no link
with it, and no relay either unless that costs 10% more. It carries one byte in 32, and must leave the [floors](../../docs/routing.md#who-is-refused) of a stock of its class with a quarter of its stock's rate. So keys take one path before other pairs go short, and a request does not wait for a second lane that only those floors keep from it.
For a pair that refuses one path, the lane counts only what it burns, and so gets its fair share like any flow.

Where links have a surplus, each key is split in half between two paths with no relay in common. `spread_keys_total` counts those keys. This is a best effort. A shielded
shipment is the guarantee: it sends a full-length share down each of two such paths.

If a request has waited 80 ms for a second path, or has only that long left, its keys take one path. The reply says so and an alarm is raised. Their bytes go ahead by the first path meanwhile,
so a second that comes in time need only bring a few more. A drained relay, or one on a path that has just stalled, is used only where there is no other way.

### Hitches

A takeover or a slow disk holds key up, and is not a lack of it.

| What happens | What the source does |
|---|---|
| The only way with key is over a link that went down or came up in the last 100 ms | It keeps the request, and routes again every 2 ms |
| A shipment stalls | It books another, and from 40 ms also sends the key by one path |
| A request reaches its deadline, and no link has declined | It refuses that one, and holds no other pair back |
| A link's reserve has not yielded a grant for 100 ms | It routes around the link, whose level counts only the working pool |

### Areas

A map of over 300 linked nodes is divided into areas, with no setting. An area is what rings of up to six links hold together, with the sites that hang from it by one link. Links between areas are the backbone.
A node hears only of the backbone and of its own area, or of its own part if failures split the area. It takes any other link to be up and to hold 60 s of key, so a far shortage takes a round trip to refuse.
If such a link turns a booking back, that is believed for as long again as it has lasted, from 5 ms to 1 s, and other ways are tried first for 10 s. Keys between areas are not spread, and bulk is not paced by an unheard link's ration.
A backbone link with a round trip of 60 ms or more is a last resort.

Routes to one area share a **corridor** for 10 s: the two end areas and the relays of earlier routes. The whole map is searched only if it may have a path, or a less doubtful one, that the corridor lacks.

A hop that cannot set pad aside sends `Declined` back, and nothing has been burnt. If it says that its link is down, the source avoids that link for 5 ms, and does not take it for empty. One that hears nothing from the next for a round trip and 20 ms tells the source, which books
round that relay. A shipment that stalls is replaced by fresh bytes, on paths that avoid its relays.

### Floors

| Class | Must leave |
|---|---|
| [guaranteed](../../docs/planning.md#guarantees) | Nothing. No other class sees the key that is held for it. |
| critical | Next to nothing |
| normal | The key [held for critical stocks](../../docs/routing.md#reserves), what they take in 4 s and until a quarter of a period after the next burst, and up to 6 s for stocks that get less |
| bulk | What both higher classes need until the next burst, and stored key: the reserve, or up to 9 s where there is none |

- **Stocks under the ration must always find key.** So a link rations enough to keep 0.25 s in hand, and up to 2.2 s in a long, deep shortage. One of under 1.8 kbit/s does not while it carries under half of its inflow.
- **The links of one bottleneck should have one ration.** So a link is dearer the tighter its ration has been over 40 s. It forgets that as soon as it has plenty, and drops the ration too once traffic has left it.
- **Bulk gets the inflow that others leave.** It may draw a link down by 22 s, or by up to 72 s and a sixth of the rest if the reserve is large. A link that holds 500 s when a flood starts still has over 350 s for a rush.
- **Bulk must not wait for links to refill.** So it leaves only key that a link already has, and a link that trickles shares its inflow by a ration for bulk alone. A source refuses whatever is beyond the least on its cheapest path.
- **A shortage that left the pools empty would come back with the next dip in a link's rate.** So while its normal stocks are being refused a fifth or more of what they are asked for, a link
  saves 6% of what it carries (now [4.5%, or 10% for shielded keys](../bugs/P1542.md)), up to 8 s. Only critical stocks may use that, until the refusals ease.
- **A burst must not all go to the greedy.** So a stock whose refusals have lately cost 15 s of its demand leaves up to 60% of what must last until the next one, and less the less it gets.
- **An overload must not spread.** So a refused stock that is not critical takes a dearer path only if that has key to spare.
- **But a dry spell is worth going around.** So a stock has **credit**: it may take a path of up to three times the price, until such detours and its refusals have cost 6 s of its demand in about five minutes.
  There is none around or over a link that rations, or that trickles and carries 85% of its rate.
- **An empty link need not be short.** One that is new, or ran dry in an outage, is **recovering** until it holds 1.5 s or has carried 90% of its inflow for a second. Meanwhile it sets no ration, keeps little for stocks that get less, and is asked however low it last was.
- **A refusal must be quick.** So the source works out the floors from gossip, and asks nobody. Links enforce them too, unless a shipment [does not book](../../docs/protocol.md#relay).
- **Thin supply should stay in the links,** where any request can use it. So shipments ahead of need leave 5 s more, unless they are critical.

Within one stock, pairs of applications share max-min too, by what each has had in about 10 s, or since its last key if that is longer. One that has had under 70% of what the greediest has is **modest**: if links refuse its stock, it asks again for itself, with that part of the stock's rate. An operator can also [cap](../../docs/operations.md#applications) an application.

### Stock

A source tops up a stock when it falls below 1.5 s of demand. Each shipment spends 4 bytes on a check value, and a large one leaves key idle, so a **lot** is sized to make the sum of the two least. It holds up to 20 s of demand over a rich path and shrinks as the path drains, to a single key for a new stock on empty links. A stock that has just been refused waits until its path can carry 128 bytes.
Requests that were refused, for any reason, stop counting as demand 2 s after the last of about their size. A destination that is asked for once gets that one key. Before its first request, each `status` call earns it one key, and up to 19 while links are rich.

## Finer rules

[The manual](../../docs/routing.md) of release 0.5.0 leaves these out.

When far trunks have much urgent news at once, it is passed on every 10 ms.

Those who ask for little are served even while a link is empty for a moment. A stock that is short keeps keys for such pairs, and one that takes under half of its ration holds its next key. One that gets only a key now and then may draw on what a dry link has set aside.

A link is dearer the less it has now, and the less it has had over 100 s. If it gets its key in bursts, what must last until the next burst is set apart, and only the rest is priced.
