# A788: with a read-only configuration, one lost disk undid a node's revocations until it caught up (A58's remainder)

**Found by** a model reading the journal against the code.

**How it showed.** A machine with a read-only bundle started from a snapshot of its disk while it heard no neighbour, and answered an application that had been revoked since. A writable machine whose whole disk was restored could also give that application keys, between its admission and the arrival of the edition.

**Cause.** A machine cannot tell a snapshot from its own disk. Nothing tied the first key of a run to the editions of the witnesses that admit it.

**Fix.** Each connection opens with a greeting that names its sender's editions, so a witness has greeted a machine before it votes, and a partner before it leads. While the first greeting of one of those shows revocations that the machine may lack, no call gets a key (`crates/site/node/src/engine/admission.rs`). A read-only machine answers no application at all until it has been admitted. `--check` refuses a read-only folder with no witness; if one is started anyway, it waits for a contact at each start. The file `caught-up` is gone. [The options](../decisions/old-disks-and-revocations.md).

**Cost.** After a restart, `status` calls to a read-only machine wait for its witnesses, as its keys already did. A witness that greets with a later edition and then dies holds the machine up until any node brings that edition, or the witness is given up.

**Tests.** `bugs/cases/a788_read_only_node_loses_its_disk.py`, and `a788_witnesses_know_of_a_revocation.py` beside it.
