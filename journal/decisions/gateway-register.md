# A register of IDs for each gateway

**Problem.** The [census](gateway-census.md) found an ID's books by the directory's pairs. The directory forgets pairs ([K1093](../bugs/K1093.md)), and a census that fell short served with a mark ([K664](../bugs/K664.md)). Refusing in its place stopped every key once two sites had each lost one of two machines.

| Option | Verdict |
|---|---|
| The census, with a directory that remembers every pair | Not built. A gateway's restart would need every node where a slave has ever lived, and a row can be collected before the second census. |
| One register for the network | Not built. A city that is cut off could export nothing. |
| A majority of machines | Not built. One machine at each site is half of them. |
| A register for each gateway, at a majority of nodes | Chosen: `crates/site/gateway/src/register` |

**Rules.**

1. An ID is stored at most keepers before any row has it, beside the commit of its pad. Then every other register is read.
2. A register is a set of IDs with their pairs, which only grows until they lapse. So copies merge in any order. A pair that lost does not bar the winner, whose row decides.
3. The core says when a machine is alone, and when its node may have gone on without it. A standby copies from its partner in each session, so it can speak as soon as it takes over.
4. Machines answer only those that have the same list of keepers.
5. After a change of keepers, a copy needs half of the former ones ([S1740](../bugs/S1740.md)). With no whole keeper it needs the gateway's node.
6. Until some book has been whole among the present keepers, a copy needs every node that may have been one, unless the gateway or two keepers have run throughout ([K1741](../bugs/K1741.md)).
7. A list of keepers counts as another after each retirement, since the same names can come back ([K2140](../bugs/K2140.md)).

**Upgrade.** Registers fill from the books at the first start, and are written beside the census, with nobody waiting for them. `finalise` checks that they are whole, so it stops nothing. Until then the census asks only gateways, and marks keys while any of their machines is silent.

**Wrong guess.** Registers share keepers and one table. So the reading of a second register found the ID that had just been stored in the first, and took every key for a repeat. Only the test with one machine dead at each site showed that.

**Cost.** One more row for each key at up to four nodes, and an export waits for a neighbour's commit. The second census is gone. None of that was timed.
With three keepers, one that is down and one that restarts stop every peer's keys: the restarted disk may be an old copy. A retired gateway's register is read for good.

**Not covered.** `--force` can retire most keepers at once, or the last before its IDs have lapsed ([K677](../bugs/K677.md)).
