# Key held for critical pairs, and guaranteed rates

## Held key

[P47](../bugs/P47.md) showed that class order said nothing about stored key. A link now announces what it holds for higher ranks, and each shipment sees a level without that.
Floors, prices, rations and lot sizes then need no change. As one more floor, the key would have made a link look rich to the code that sizes lots, and never exhausted to the code that allows detours.

A remembered peak would refuse normal traffic after a long cut until half of it was back. So the mark rises with half of the level, and falls when critical stocks spend it.

| `simulate`, one run each | Before | After |
|---|---|---|
| Any scenario with no critical pairs, so Tidewater's share of the bound | | The same: nothing is held |
| An overload at a supply of 0.6 for 300 s, with critical pairs: share of the bound | 94.2% | 92.2% |
| Normal refusals there | 80,506 | 82,831 |
| A bulk flood of 1,000 s beside critical pairs: bulk refusals | 142,779 | 149,989 |

The cost is paid once: the held key is not burnt, and is still there at the end.

## Guarantees

A settlement house could promise no stream its keys, since critical pairs share a shortage among themselves.

**A fourth class.** A call within its rate gets the grade `guaranteed`, and so its own stock. Key IDs had two grades to spare. A higher claim for a shared stock was not built, since other pairs could take the key that it brought.
A pair above its rate goes back and forth between two stocks, which renumbering already allows for.

**Booking is the operator's job,** and the result is in the map. A node looks up one pair for a call, and one number for each of its links.

**Shipments ignore the booked paths.** Those only prove that there is room. The plan was to route on them if prices failed, but prices refused nothing, and they also cope with two losses. So nodes have no second router.

**A link books 70% of its nominal rate,** as a model suggested. No other figure was tried. Booking each pair once, on exponential costs, admitted 493 kbit/s of Tidewater in that model. Booking all of them again, in up to 12 steeper rounds, admits 531, where 70% of the bound after a loss is 543.

| Tidewater, 531 kbit/s guaranteed beside critical traffic of 1.5 times the bound | Guaranteed keys | Refused or late |
|---|---|---|
| Cuts of the nine links that matter most, 40 s each, on three seeds | 931,000 | 0 |
| Bursts 20 s apart, and two cuts of 80 s | 414,000 | 0 |

Those runs came before two small changes to the key that is held for critical pairs.

| `drill`, on a debug build and four cores of a busy machine | Guaranteed keys refused |
|---|---|
| A mesh of 12 nodes, booked to 96%, beside a critical overload, with two cuts | 0. Critical: 1,085. |
| Tidewater at 507 kbit/s in keys of 2,048 bits, with two cuts. The median wait was 20 ms, for lack of CPU. | 481: 140 as `overloaded`, and 341 as `shortage`. Nearly all of those came in the first 6 s, and 23 at 45 s, as a cut link ran dry. `simulate` refused none. |
| Tidewater with 6,000 pairs | The cores could not run it. |

So Tidewater has yet to pass in `drill`, and the 23 are unexplained.

**No change is refused for an existing guarantee.** A link may be retired because it is tapped, and an application moved because its site is on fire. So the guarantee is put at risk or suspended, with an alarm. Those that had room keep it before one that has moved.

**A wrong guess.** The alarm first measured a link's yield before its period was known, and went off at 90 healthy links with bursts.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/planning.md#guarantees) leaves out.

| | |
|---|---|
| Room | Each books a path and a backup, in pieces if it is large. A link gives 70% of its nominal rate to its paths and to the backups that any one loss would call on. A pair that is shielded or refuses single paths books two paths and a backup. |
| Rank | A call is covered unless it would put its pair over 2 s and one key ahead of the rate. Others are served in the master's own class, as is one that asks for shielding when its pair has none. Caps and quotas still apply. |
| Held key | A booked link hides from all classes 3 s of the rate, enough until its next burst, and one key. Its unused inflow goes to them. |
| A move, new terms, or a removed or slower link | The change always goes through, and guarantees are booked again. Where they no longer fit they lose their backups, and one is suspended only if the paths alone do not fit, which the removal of one link never causes. A moved one comes last. The command says so, and each later change tries again. |
| A revocation | Ends the application's guarantees. After a [delta](../../docs/operations.md#how-a-change-spreads), their rates stay booked until the next whole edition. |
| `guarantee-at-risk` | Raised for a booked link that is down, yields nothing, or gave less than is booked over 20 s or eight bursts. A node raises it for itself while a guarantee from there is not fully booked. |

## Finer rules after 0.4.0

The manual leaves these out.

- Each guarantee books a path and a backup. A pair that is shielded or refuses single paths books two paths and a backup. A pair within one site books that to each of its two [keepers](../../docs/keepers.md), at 1.5 times its rate.
- With recovery nodes, it also books a path between each other two nodes that the pair can be at, around the homes that it has left.
- A link gives up to 70% of its nominal rate to guarantees. It saves what they do not use until it holds one key for each, and then gives that to other traffic.
