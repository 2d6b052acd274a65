# One directory, and changes as edit-then-sync

## Problem

A network must start on one machine, deploy to many, and change while it runs. There is no controller,
and a node may be down when a change is made.

## Options

| Option | Outcome |
|---|---|
| An admin call for each kind of change, applied by the node | Rejected on paper. A node that was down needs a log of the calls it missed, and every change is written twice: for files and for running nodes. |
| Keep changes in the node's data folder | Rejected on paper. An old or empty disk would undo a revocation. |
| Edit the operator's files, then send each node the files that differ | Chosen. |

A new network is an empty one to which every node, link and application is added, so `up`, `bundle` and
`admin` share one code path, and `up` runs the very bundles that a deployment copies. Catching up is the
same `sync` as making a change.

The costs: any enrolment sends the whole application directory (4.2 MB for 100,000 names) to every node,
a node that was down stayed out of date until the operator ran `sync` ([since mended](signed-editions.md)), and the operator's
directory holds a copy of every private key.

## Size

With 1,000 nodes and 100,000 applications, a copy of the map and directory in each bundle would be 4.6 GB,
and two files for each identity 800 MB. Bundles hard-link the shared files, and a scenario's identities
are lines of one file. Measured: 136 MB, made in 1.6 s (22 s of CPU on 32 cores). Packed by `tar`, which keeps their hard links, all 1,000 bundles take 1 MB.

## Ports and orphans

Binding port 0 and closing it is unsafe twice over: the port lies in the range of outgoing connections,
of which a drill makes thousands, and it is free for anyone while its node is dead. Ports come from outside
that range, and a cluster holds the UDP port of the same number as its claim. A fixed 11000 to 32767 failed
at random on machines whose outgoing range is 16384 to 32767, so the range is read from the system.
Drawing each port at random failed a test of resuming: two scatterings of 181 ports share one about 70% of
the time, and two runs of consecutive ports under 2%, by calculation.

A pipe that closes when the parent dies cannot end a child that is paused. The kernel's parent-death
signal can. The child sets it itself, which needs no `unsafe` and no `fork` of a large load generator.

## Changes under full load

Four runs of `examples/maintenance.sh`, each of 600,000 rekeys, on a 32-core virtual machine shared with
builds and other clusters. None was clean, and none had a quiet machine. No run broke a promise about key.

| Code and conditions | Load average | Missed | When |
|---|---|---|---|
| Keys bound on request, dev profile | 23 to 159 | 31,253 | From 60 s on, after the three changes; late, refused and unanswered |
| Keys bound ahead, data on tmpfs | 39 to 67 | 4,212 | From 118 s to 161 s; late |
| The same, real disk, raised priority | 36 to 64 | 2,621 | Three stalls across nearly every node, at 10, 86 and 109 s; late. The first was as the link was added |
| Commit 383cee9, likewise | 46 to 70 | 63 | At 2 s, before any change; late |

In the second and third, the load generator itself fell behind by up to a quarter of a second, which points
at the machine but does not prove it.

## Damaged files

The fuzz targets for the directory ask more than that nothing panics: a refused edit must change nothing, and a refused
backup must leave nothing behind. No input made anything panic, but three broke those rules within seconds.

| Input | What happened | Now |
|---|---|---|
| A damaged `cluster.json` | `add-node` stopped between writing the map and the inventory, and the directory could not be opened again | It is read before any write |
| A cut or altered backup | Its files stayed, and the next `restore` was refused | The directory is emptied |
| An inventory with a simulator's host altered | `bundles.tsv` listed a bundle that did not exist | It is refused |

The fuzzer did not find that a change could name one file for two uses, and so overwrite the map or the storage key. That
takes a whole file name in the right place. Reading the code did, and a process test covers it.

A crash or a full disk between the map and the inventory still left them at odds after `add-node`, until saving became
[one transaction](signed-editions.md#all-or-nothing).

## An application is declared twice

A network file's `App` and the directory's `Application` both list `priority`, `shielded` and `refuse_single_path`. One
struct for the three, under serde's `flatten`, was tried. A misspelt key on line 4 was then reported on line 1, without
the list of valid keys, and so was a value of the wrong type. The two stay apart. Enrolling takes an `App` apart field by
field, so a new one cannot be forgotten.
