# Moving an application

## The problem

Revoking a name and enrolling it at another node was the only way to move. It needed a new certificate, stranded 20 of 20
acknowledged keys and lowered 19 of 50 IDs, since each node numbers keys from its own leases and the clock only orders their starts.

## Keys: fetched when named

| Option | Verdict |
|---|---|
| Ship the slave's keys to its new node at the move | Cannot be done. A key is stored before it has a pair, and issuing writes nothing, so the destination never knows whose a key is and the source forgets in a restart. Shipping a whole ledger would show the new node other pairs' keys. |
| Record each key's pair when it is issued | A sync in every call. |
| Re-home the key in the ledger that the source shares with the new node | Needs the source alive, although the old destination has a copy too. An old ID would also enter below that ledger's high mark, where an unlisted ID means finished. |
| **Fetch it from either holder when the slave names it** | Chosen. The ID's tag proves the pair. The holders keep their copies until the reply is read, so the new node needs no durable state and a crash there loses nothing. |

It costs the key's bytes again on each hop, twice if both holders answer, and a key between two applications at one node keeps its single copy there.

The first sketch reused `Restore` whole, tag key included. One tag key serves a whole bind, so the new node could then have tagged
other pairs' keys for its own slave and asked for those. A fetched key now travels with a blank one, and is tied to the exact claim that the holder checked.

## Order: a ceiling in the signed directory

| Option | Verdict |
|---|---|
| The new node asks the old one, and stores the answer | If it loses its disk after the old node is gone, nobody can answer again. It would also need the old node's list of witnesses. |
| Fence the old node at its destinations or witnesses | A node issues from memory for 3 s after it last heard the destination, and under a lease that lasts for hours. Stopping that without a clock takes a round trip in every call. |
| Take the ceiling first, and sign once | The old node may take a new lease in between. |
| **Sign the move, ask, and sign the ceiling** | Chosen. A silent old node takes the operator's word. |

The master is refused between the two editions. The command therefore tells and asks only the old node before it signs again, so a slow
node elsewhere does not lengthen that.

Raising the new node's serials at once would have left its other applications without a lease until the witnesses answered. They keep
the old lease until the higher one is noted.

For a moved slave, refusing every loan would have been three lines, but would have lasted for ever. Counting the moves that a bind knew
of limits the refusal to the time between a move and the next bind.
