# W46: two wrong answers about keys that are gone

**Found by** a model testing the clients.

| What happened | Cause | Fix |
|---|---|---|
| A delivered key was listed as `lost` too, once its slave asked again after the master's old node and its own were retired | A node keeps nothing of a finished key, so it cannot tell one from a key that only retired nodes had | `audit query` holds each `lost` back, and leaves it out if any trail that it searches has the key as `delivered`, at any time |
| A key from before a revocation got 401, if the master was enrolled again elsewhere | Revoked stays did not count as the master's homes | An ID from such a stay gets 400 |

**What failed.** The first fix looked only at the entry just before, so it served only a query for one ID.

**Cost.** A query that finds a `lost` reads the trails once more, for each slave that has one.

**What no node can know** is whether a retired one delivered the key. So a query says `lost` only if it has read every machine's trail from its start, and otherwise `unknown`. The lines of an export still have the node's own word, `lost`.

**Tests.** `moves::a_key_that_is_gone_is_neither_another_pairs_nor_lost` and `moves::a_key_that_a_retired_node_delivered_is_not_listed_as_lost`.
