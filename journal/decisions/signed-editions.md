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

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/operations.md#how-a-change-spreads) leaves out.

Suppose that you revoke `carol` while `east` is down. The command makes an **edition**: a numbered record of the shared files and revocations, signed by the operator.
Nodes compare editions at start, after each change, every minute, and whenever two that differ connect. So `east` catches up before it serves, unless no neighbour answers within a second.
It waits out that second if a neighbour is down, and up to 2 s if one is starting too, since that may have yet to hear its own neighbours.
Each edition has a small signed **head**, which proves that it exists and names its pieces of 1 MiB. If a neighbour shows a later one's head, `east` answers applications with `catching_up` until that edition is in force, however long that takes, and through restarts. A node that has been running serves on while a change arrives.
But if a new connection, as after a cut, shows that another node has revocations that it lacks, pairs with that node get `catching_up` until those have come.
Release 0.2.0 signed no heads, so after an upgrade a neighbour's word holds up a start too. Your first change shuts out that release's command, and [`finalise`](../../docs/runbooks.md#an-upgrade), with every machine answering, ends the upgrade.

With 10,000 applications or more, a change to applications alone is a **delta**: an edition of about 1.5 kB with just their lines. Its head has its revocations, so those
hold even at a node that lacks earlier deltas. The command asks up to 64 machines and the applications' homes, waits for no slow one, and then tells the rest.
Any other change, one but `revoke` that names a guaranteed application, `sync`, `--offline`, or 16 MiB of deltas makes a whole edition, which takes them into the files and is slow.

A node takes an edition only if it follows its own, and the signer's certificate is in date, trusted and not revoked. It enters the change in its [audit trail](../../docs/storage.md#the-audit-trail).
An edition also carries operators' signed word for the last 8 times that a CA was given the operator or node role. So a node or a copy of the directory that missed such a change still gets from the CAs that it knows to the signer's.
Only `sync` brings a node's settings, its certificate, or an edition whose signer has expired.

A 400 or 401 that rests on the directory is final, so the machine first asks its neighbours whether they hold a later [edition](../../docs/operations.md#how-a-change-spreads). It answers `catching_up`
if one does (but for deltas that arrive in time and name neither application), or did when it last spoke, or if it has been shown such an edition's head, or if it has no role. It also does so while it cannot reach the node that issued the keys, the node at which it takes the caller to live, or for any
other call a single neighbour. A revoked caller needs nobody's answer, and nor does a key that this node has lately finished.
While two operators' directories of applications are [in conflict](../../docs/operations.md#several-operators), only a revoked caller gets a final answer.

In comparing editions a peer may send 64 of them, 4 MiB for their heads, and 64 MiB beyond the pieces that an operator has signed. Past that the exchange ends, and the node that dialled logs it under `--log debug`.

Nodes skip unknown members of a signed file, but an older `keybraid admin` will not rewrite it.

Link simulators get only revocations until half of the nodes have shown that the copy is current.

| Lost change | What `pull` does |
|---|---|
| A revocation, a CRL, a retirement, `replace` or `remove-standby` | Keeps it, even if the winner has revoked and enrolled that name itself. An application at a retired node gets no key until you `move` it. If no node had a `replace` in force, the new machine's bundle comes only with the loser's own `pull`, or another `replace`. |
| `drop-old-cas`, or a role taken from a CA | Keeps it, unless that CA issues for the winner, or a node, link simulator or your own certificate still depends on it |
| `add-ca` or `trust-ca`, if a machine may have a certificate from that CA | Trusts it for nodes alone. Then `renew` that machine, and `drop-old-cas`. The losing directory gets back the `authority.key` that `add-ca` set aside. |
| `enrol` or `move`, if a node may have had it in force | Keeps it, and that node is not `relay_only`. If both sides moved one application, it ends where the winner put it, with its keys and the order of its IDs. |
| `add-standby` or `add-node` | Revokes the machine. Two nodes added under one number are both retired. |
