# Old disks and revocations

## The problem

A machine that starts from a snapshot reads just what it would after being off since then. If its editions are on that disk, it has forgotten every revocation since ([A788](../bugs/A788.md)). An earlier bundle does the same from the other side ([A1484](../bugs/A1484.md)).

## Options

| Option | Outcome |
|---|---|
| Mark the data folder with an inode and a time of birth (release 0.4.0) | It caught an empty disk and a copy, but no snapshot. Deleted. |
| Wait for a contact at every start | Tried before 0.4.0, and taken back: a plain restart with its neighbours down served nobody. It is kept only for a read-only machine with no witness. |
| Put the edition in each witness's vote | Not built. It needs a new message and a gate for the upgrade, and the core knows nothing of editions. |
| Use the greeting that opens each connection | Chosen. It comes before any vote on that connection, and release 0.4.0 sends it too. |
| Hold calls in the engine until the edition has come | Not built. A held call was let in under the old certificates, and the core checks only names again. |
| Refuse every call until admission, on every machine | Not built. A writable machine would answer no `status` call without its witnesses, and gain only against a snapshot of both folders, whose keys are already safe. |

So a call is checked when its answer comes back: it gets `catching_up` if the machine has been behind a witness at any time since it came in. That also covers calls that were already waiting in the core for the admission.

## A wrong guess

The bug's page had a proof that the rest could not be fixed, since a restored machine that hears nobody looks like a cut-off one. But such a machine gives out no key until most of its witnesses answer, so waiting for their editions refuses no key that it would have given.

## What it rests on

A witness answers truthfully. One that names an edition falsely, and then never compares, stops the machine until it is given up. A finished comparison ends the wait, so an edition that nobody believes does not.

A revocation that reached none of the witnesses that admit a run, and whose machine then lost its disk, is one that the node has not heard of. The command that made it exited with 1.
