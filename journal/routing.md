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
| The cheapest by 1 / key left | 1.26, or 96.8% | 1.27: 623 refused of 6,858,000 |

The goal of 98% was missed. At load 1.26, digests and check values take 0.65% of link key and the second path costs 0.6%
of the bound. The other 2% is key left in pools and stock at the end, and paths that a price of 1 / level chose and the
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
The value kept is 1.2 s. At 1.4 s a small network with all its links cut still served the odd request 20 s after its
first refusal, and the test of a drained network failed.

## Bursts

`lumpy` passed from the start, but with a head start of only one burst it refused 21% of rekeys at supply 1.28, for
good. A link just after a burst looked rich, and drew detours.

| Price counts | Refused at load 1 |
|---|---|
| The level, plus what is probably waiting in the device | 21%, without end: prices were too flat to steer by |
| The level, less what must last until the next burst; detours ignore that | 20%, without end |
| The same, and detours must leave it too | 0.6% of 90 s, and none after 40 s |

The last was kept. At supply 1.07 with that head start it still refuses 6% to 14%, depending on how softly the price
rises. The links' first bursts are partial, so a node cannot yet tell how large a burst is.
