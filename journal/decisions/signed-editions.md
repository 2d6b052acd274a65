# Ordering configuration without a controller

## Problem

A change was a push of whole files, and the last push won. The same script, run on 0.1.0 and afterwards on four nodes
started from copied bundles:

| | 0.1.0 | With editions |
|---|---|---|
| A second copy of the directory drains a node, after the first revoked `carol` | Exit 0, and `carol` gets 200 | Exit 2, and `carol` gets 401 |
| A node was down while `bob` was revoked, and starts again | `bob` gets 200 | 401 |
| `applications.jsonl` is emptied, then `sync` | Exit 0, and nodes list nobody | Exit 2 |
| `add-ca` cannot write a file over 1 KiB | The CA's key is replaced | Nothing changes |
| The map has a member that the node does not know | It does not start | It runs |

## Options for the order

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| A counter | A restored backup that makes three changes offline has the higher number, and undoes a revocation. |
| A vector of counters, one for each operator | A copied directory is the same operator twice. |
| Consensus among nodes | A revocation would need a majority to be up, and is most wanted when things are broken. |
| A log of signed operations, replayed by nodes | Each kind of change is written twice, an old node cannot replay a new kind, and a certificate in each entry makes 10,000 changes about 15 MB. |
| Every field a mergeable type | Two operators who each add a node give them one number. That has no merge. |
| Signed states that list their ancestors, with revocations alone mergeable | Chosen. |

In a race a node could switch to an agreed winner. It does not, since the loser may have given a node's number to
another node, and a higher number is no sign of being right. Staying put, with both sets of revocations, needs no agreement.

"Both revocations hold" and "a revoked operator signs nothing" conflict when the revoked operator claims to have raced.
No node can tell that claim from the truth without a trusted clock. So a node that knows of the revocation refuses, and
`pull` drops what the others took. The first version merged such an edition's number and history like any other's,
so one numbered 2^64 - 1 would have left no number for the next. Reading found that; no test had.

An application can be enrolled again, so its revocation is a count, merged by taking the larger.

## Catching up

It could have used the nodes' HTTPS port, but a site may open that only to its own applications. It could have been messages of
the core, but a directory of 100,000 names is 4.3 MB, over the largest message, and would queue ahead of key. So it is a
connection of its own to the peer port, told apart by ALPN. Put in force at one node of Tidewater, an edition was in force at all 60
after 2.2 s, with each node waiting a second before it passes news on. That was under `up`, where the files were already on each disk.

With only the three shared files, a second operator who had pulled them would still have pushed an old
`node.toml` and certificate, and removed a new link's device. Hence `records.json`: 1.9 MB at 1,000 nodes, beside 4.7 MB of map and
applications, and sent whenever any node's settings change.

## All or nothing

Swapping a whole directory in one rename would be simplest, but under `up` it holds running nodes' data. Generations behind
a symbolic link would change paths that scripts use. So the commit is a rename of a staging folder, and a reader finishes the rest.
The cost is a window in which a plain `cp` can see part of a killed change.

Bundles used to be hard links to the very file that an operator edits, so emptying it emptied every bundle under `up`. They now
link to a signed copy.
