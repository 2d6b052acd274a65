# A788: with a read-only configuration, one lost disk undoes a node's revocations until it catches up (A58's remainder)

**Known issue.** A machine with a read-only bundle that starts from a restored copy of its data folder, while it hears no neighbour, serves the applications that were revoked since that copy. Start it with an empty data folder instead.

**Fixed in part.** A machine whose changes are kept in its data folder serves nobody, on a new one, until it has taken a contact's editions. It then notes that in `caught-up` there. A site that is cut off and has never heard of a revocation still serves on, since it cannot tell that from silence, and commands name it and exit with 1.

**Found by** a model reading the journal against the code.

**What failed.** Waiting for a contact at every start closed the rest. But such a machine cannot tell a copy from its own disk, so after a plain restart with its neighbour down it served nobody. [A58](A58.md)'s test demands that it does. So the change was taken back.

**Cost.** Such a machine waits for a partner or neighbour with no limit, on its first start with this release too.

**Test.** `bugs/cases/a788_read_only_node_loses_its_disk.py`.
