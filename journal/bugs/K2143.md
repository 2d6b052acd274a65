# K2143: a retired gateway's IDs go to other pairs

**Found by** a model whose test of [K1093](K1093.md)'s last keeper failed on real processes.

**How it showed.** With no fault. Alice collected eight keys through `east`, which was then retired. The peer sent them again for Bob through `north`, which had never been `east`'s neighbour, and all were `relayed`.

**Cause.** A register is kept by the nodes that have been linked to its gateway, which the map's withdrawn links say. But the retirement of a node withdrew none of its links, since it covered them. So a retired gateway had never had a neighbour, and its register began again, empty, at the other gateways.
The gateways' fault search has a map of its own, in which links outlive their nodes. The scripts had only gateways that were neighbours.

**Fix.** A link with a gateway at either end is noted as withdrawn when a retirement ends it. [K2140](K2140.md)'s count needs that too.

**Test.** `bugs/cases/k2143_ids_of_a_retired_gateway.py`.
