# Judging shortages by released key

## The problem

The first judge shed a refusal if the phase's nominal rates fell short, and gave each flow one route for its fair share.
At a nominal supply of 1.07 with 20 s bursts, the key really released was 0.955 to 1.13 times demand, so it called real
shortages misses. It also excused a refusal in the first second of a cut, with minutes of key in the pools.

## Options

**The full time-expanded flow** is the exact answer. It needs a copy of the network for each second, so 600 times the
program that `plan` solves for Tidewater. It was not built, except as the test's oracle on up to 6 nodes and 5 s.

**Demand up to each moment against supply up to that moment** is necessary for it, but not sufficient: routes chosen for an
early moment cannot be taken back later. On 300 random networks, with a quarter of all releases and requests set to zero, 97
could be served, 202 were proved short and 1 was short without proof. That error is on the strict side, so it was kept.

**Solving every moment** was not needed. The routes for one moment usually carry the next, so the search goes back from the
end and solves only where they fail. The prices from one solution are then summed over all moments, which is all that a
verdict rests on.

## Refusals before the key runs out

In `shortage.toml` the best router would run dry at 206 s, and nodes first refuse at 153 s. Shedding only from 206 s
would fail every router that keeps key back for a higher class. Shedding from the cut at 30 s would excuse any number of early refusals for
a shortage that lacks one key. So early refusals are shed up to what the shortage lacks. Two wrong versions came first:

- Refusals already shed for one cut were charged to the next cut's allowance, although that traffic had been taken out of its demand.
- With only open refusals charged, a shortage found a second time, after the sums started again, had its allowance twice. A
  case solved by hand showed it: 180 shed where 150 was right.

## Refusals after it has run out

At first there was no limit on these, since a real router spends about 2% on tags and an exact count would fail them all. That let
through a 309 s blackout of s15, a badly tuned router, critical refusals beside served normal ones, and any collapse: the sums started again
from the pools that the router had emptied, and found a fresh shortage each time.

| History, from the router of `7c3bf81` | Refused | Missed before | Missed now |
|---|---|---|---|
| `shortage` | 94,711 | 0 | 0 |
| `steady --load 1.5 --duration 200 --head-start 10` | 112,744 | 4,505 | 4,505 |
| `shortage --duration 500`, with floors tuned five times too high | 120,469 | 0 | 25,709 |
| A generated overload in which 2,505 critical rekeys were refused | 72,541 | 1,970 | 4,469 |

Bulk is judged against the inflow alone. Once bulk must leave the reserves to others, it is rightly refused while they are full.
Its sums count key that devices dropped, or a router could refuse bulk, let the devices overflow, and be excused by that.

Options that were set aside, by argument and not by a run:

- **A tenth of all key since the run began.** After a long quiet spell that would pay for a blackout. The tenth is of what the
  shortage itself could serve, which includes the pools and stocks that it began with.
- **Starting again with the scarce links empty,** as a perfect router would leave them. With bursts that empties a link which has just
  been filled, and proves a new shortage, as the real pools did.
- **No shedding while any lower class is served on a priced link,** with one set of prices for all classes. Those prices span many
  links, so bulk served on one would condemn normal refusals on another. Each class gets its own prices instead.

## Four faults in that judge

Each has a case solved by hand. Counts of misses from before `e8b584b` cannot be compared with later ones.

| Fault | Change |
|---|---|
| One pair of sites could be starved for a whole shortage | It is owed half of its fair share, the least that any class is meant to get. Shares are taken over times with no change of fault or traffic, or key that came after a repair would count. |
| Everything could be refused for the 5 s afterwards | Refusals may go on no faster than the shortage allowed them |
| An exactly fair router failed. The search for a second bottleneck cut the first one's traffic evenly, although small flows and higher classes are served in full. | It cuts that traffic to its fair shares |
| Any lull of 5 s ended a shortage, and the next began with all the key that the router had lost. That took back its tenth. | At the same prices, the next begins where a perfect router would be |

On one history of a long overload, misses fell from 91,317 to about 42,000, and refusals of pairs that need no scarce link from 22.7% to 11.8%. On a deep one, misses rose from 2,762 to about 4,000.
More bottlenecks are now found, and each brings its own tenth. So in a network-wide overload it may shed down to 84% of the fair total, against 89% before.

Cutting the traffic to what it really got was tried too, and gave more misses in all three cases. It would also make the scarce links depend on the router. Counting lulls of under 10% as part of a shortage
removed a third of the remaining misses, but would shed refusals while supply exceeds demand.

What remains is on links with a few percent to spare, which tags and second lanes take. Those are left as misses.

## Fair shares

Progressive filling needs a linear program for each level. Instead, shares are filled under the limits known so far, and one solution
either routes them or adds a limit. The worst pair of `shortage.toml` got 57% by the old measure and 58% by this one, since its
scarce links are one cut. At load 1.5 it gets 36%.

## Measured

`keybraid check` on a recorded history, in the development profile on a busy 32-core machine. The times include reading it.

| History | Rekeys | Time |
|---|---|---|
| `shortage` | 1,800,000 | 1.0 s |
| `steady --load 1.5 --duration 200 --head-start 10` | 900,000 | 2.1 s |
| Five generated shapes of 60 nodes at supply 0.95, with a bulk flood and three faults | | 0.4 to 2.5 s |
| A mesh of 1,000 nodes at supply 0.8, for 40 s. Simulating and judging it took 274 s | 2,000,000 | 43 s |
