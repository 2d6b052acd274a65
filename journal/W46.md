# W46: two wrong answers about keys that are gone

**Found by** a model testing the clients.

| What happened | Cause | Fix |
|---|---|---|
| A delivered key was listed as `lost` too, once its slave asked again after the master's old node and its own were retired | A node keeps nothing of a finished key, so it cannot tell one from a key that only retired nodes had | `audit query` leaves out a `lost` that follows the same node's `delivered` |
| A key from before a revocation got 401, if the master was enrolled again elsewhere | Revoked stays did not count as the master's homes | An ID from such a stay gets 400 |

**Still open.** The first is a fix in part: the entry is still written, and shows in an export, or in a query for more than one ID.

**Test.** `moves::a_key_that_is_gone_is_neither_another_pairs_nor_lost`, whose last check is expected to fail.
