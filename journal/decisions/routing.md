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
