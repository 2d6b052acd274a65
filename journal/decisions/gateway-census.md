# One pair for each of a peer's IDs

A [register](gateway-register.md) has replaced this.

**Problem.** A peer chooses its IDs, and a book knows only its own pairs' ([K664](../bugs/K664.md)). The [search](gateway-search.md) had to be kept from sending an ID twice while a gateway's machine was away.

| Option | Verdict |
|---|---|
| A register of IDs at a majority of fixed nodes | Not built. Each key costs more commits, the register must follow departures, and the smaller side of a split stops. |
| Reserve the ID in every book that is asked | Not built. A reservation that lost would later bar the first pair's own repeat, and so end a relayed key. |
| Ask every gateway's machines, and the slaves' nodes in place of any that are silent or behind | Chosen: `crates/site/gateway/src/census.rs`. It writes nothing, and with one gateway machine it asks nobody. |

A relayed key is in a book of its gateway and one of its slave's node, so either node's word will do.
The census is taken twice. The first comes before the row is stored, since a slave can collect it from then on. The second comes once the slave's node has it, since another census may meanwhile have done without this machine.

## What no design can do

Split the network, with a gateway and its slave on each side. One gateway gets the same messages whether or not the other has taken an ID. So it must take that ID in both cases, or refuse every ID until the split heals.
A gateway that restarts beside one dead node is in the same place, since its disk may be an old copy. Refusing would stop every healthy pair of every peer after an ordinary fault, against a peer that breaks the standard just then. So it serves, and marks.
