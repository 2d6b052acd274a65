# A788: with a read-only configuration, one lost disk undoes a node's revocations until it catches up (A58's remainder)

**Known issue.** A machine with a read-only bundle that starts from a snapshot of its disk, while it hears no neighbour, serves the applications that were revoked since that snapshot. Start it with an empty data folder instead.

**Fixed in part.** A machine whose changes are kept in its data folder serves nobody, on a new one, until it has taken a contact's editions. It then notes that in `caught-up` there, with that file's inode and time of birth, so that a folder which is copied back counts as new. A site that is cut off and has never heard of a revocation still serves on, since it cannot tell that from silence, and commands name it and exit with 1.

**Found by** a model reading the journal against the code.

**What failed.** Waiting for a contact at every start closed the rest. But such a machine cannot tell a snapshot from its own disk, so after a plain restart with its neighbour down it served nobody. [A58](A58.md)'s test demands that it does. So the change was taken back.

**Why the rest cannot be fixed.** After a snapshot is restored, or old files are written over the folder around its `caught-up`, the machine reads just what it would after being off since then. If it hears nobody, it is a cut-off site that has not heard of the revocation.

**Cost.** Such a machine waits for a partner or neighbour with no limit, on its first start with this release too, and after its data folder is moved to another disk.

**Test.** `bugs/cases/a788_read_only_node_loses_its_disk.py`.
