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

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/operations.md#how-a-machine-leaves) leaves out.

`retire-node`, `replace`, `remove-standby`, `apply`, `pull` and an edit of `map.json` all take a running machine out in one order:

1. A node's last machine must be active, and each of its [unfinished](../../docs/api.md#lost-replies) keys must be at a second node that serves, stays, and has compared its keys with it.
   So stop any pair that has both ends there, and install one new machine before you replace the next. A pair's last keys may stay for their lifetime if they were not seen to be read, or were read under an `Idempotency-Key`.
   A node does not retire while its applications are still moving, a machine that serves alone needs it as a witness, or it [keeps a pad](../../docs/keepers.md#wrapped-keys) of an unfinished key. If it goes on getting new pads, remove its link to their node first.
   One that has had applications also needs each present or former neighbour that stays to answer, and to keep no pad of its keys.
2. A [partner](../../docs/standbys.md) finishes copying the audit trail, and becomes active. If any partner cannot, or stops serving before step 4, the roles go back and the change is refused.
3. A last machine refuses calls from here on, and is checked again. A standby that gets no successor waits until the keys between its node's own applications are [wrapped](../../docs/standbys.md#remove-a-standby).
   Any machine's trail is then [exported](../../docs/storage.md#export) to `trail-NAME-EDITION.jsonl` in the directory.
4. The change is saved. The machine is told first, and serves no more. Then the rest are told.

If the command is killed before step 4, a last machine serves again within 10 s, and a pair is covered again within a minute.
A machine that does not answer is taken for dead, unless it completes a handshake or its partner still follows it. So switch off one whose disk has hung, which can give no trail. `apply --dry-run` makes the checks of step 1.
`--force` goes ahead whatever is lost, and keeps no trail: use it for a machine in hostile hands. With `replace` or `remove-standby`, it also erases the pad that the machine or its link simulator held,
and the unissued key that crossed those links, so expect a short shortage.

A removal that was made `--offline`, cut short or kept by `pull` takes the same steps at the next command, unless some machine enforces it already. Run `sync` before you start its new bundle, which would spread it.
While it is refused, so is every later change, and only `--force` on `sync`, `apply` or a removal overrides that. But revocations of applications, auditors and callers' certificates, and `retire-link`, go ahead first, in an edition of their own: the command then exits with 1, and nodes raise `config-conflict` until the rest follows.
If another machine dies meanwhile, `replace` it from a copy or a [backup](../../docs/operations.md#back-up-and-restore) that lacks the removal, and then `pull`.
