# Areas

**The problem.** Every node heard of every link, and each far route searched the whole map. On the generated continent a route from the hub took 4.6 ms, and a node kept notes on 11,000 links.

[Routing](../../docs/routing.md#areas) has the rules. No message, record or file changed.

## Options

- **Areas named in the network file.** They would never shift with a new link, but need a field in the signed map and an operator's care. Areas found by short rings are exactly the continent's 100 cities. Add names if real maps divide badly.
- **Paths through cities as part of the backbone.** Sources would hear of failures there. By a rough count the backbone would grow from 8% of links to a third.
- **One shared tree of paths.** Costs depend on a query's class, size and suspects, so only the relays can be shared.
- **Judging a whole route,** and searching the whole map if it was refused or flawed. This was built first: 0.38 ms for a route, against 5.6 ms with areas alone. But in a shortage every call would have searched the whole map.
- **Backing off after a fruitless search.** One dead site would then hide a way to its neighbour. So each search now asks, by a flood from both ends over the backbone, whether the whole map could do better. That needs no timer.

## What each change gains

A throwaway test routed from the hub of 5,000 nodes to scattered sites, 250 times a virtual second, in the dev profile.

| CPU for a route | One area | Areas |
|---|---|---|
| All links hold 60 s | 4.6 ms | 0.30 ms, or 0.07 cores |
| The hub's trunks are empty | 0.56 ms | 0.72 ms, or 0.18 cores |

Routes were not timed apart in a full run, where a starting or short hub needs more than one for each rekey.

The rest is from seed 1 at 500 nodes, for 60 s with faults. Areas cut the median node's gossip from 11.5 to 8.6 kB/s. With only the far pairs:

| Mainland rekeys missed | Cold, of 3,104 | Warm, of 2,827 |
|---|---|---|
| Areas alone | 616 | 269 |
| Lanes kept ashore ([P300](../bugs/P300.md)), and idle key leaves links 5 s ([P301](../bugs/P301.md)) | 141 | 243 |
| It leaves 15 s, and an only key is renumbered ([P302](../bugs/P302.md)) | 65 | 100 |
| The same with lanes chosen together, and a head start of 60 s in place of 30 | 6 | 0 |

The changes in one row were not measured apart. The last row shows that what is left is the cost of starting ([P303](../bugs/P303.md)).
P301's price is that a warm call on thin trunks waits for its key: 72 ms at p99.9 with 500 nodes, and 162 ms with 5,000.

## What is left

- **Fairness on a short trunk** is no worse than without areas, and no good: the worst of twelve pairs of sites got 50% of its share, against 53%. Those with the most demand got the most.
- **Gossip still grows** with the backbone, from 11 to 24 kB/s between 500 and 5,000 nodes while reserves fill.
- **The hub's CPU** was not profiled. Each sync runs every stock that is waiting for anything (`Table::activate_waiting`), and after a takeover thousands are.
- **The fault search** failed 6 of 4,000 seeds with areas, all for liveness. Five fail undivided too. The other, 9895604651294, is a greedy shielded pair 60 ms away that gets no keys, as in [S88](../bugs/S88.md), and passes undivided.
