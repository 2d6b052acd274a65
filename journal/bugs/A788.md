# A788: with a read-only configuration, one lost disk undoes a node's revocations until it catches up (A58's remainder)

**Closed.** A machine whose changes are kept in its data folder serves nobody, after a start, until it has taken a contact's editions. A first fix left a mark in that folder once it had, but a restored copy has the mark too. A site that is cut off and has never heard of a revocation still serves on, since it cannot tell that from silence, and commands name it and exit with 1.

**Found by** a model reading the journal against the code.

**Cost.** Such a machine waits for a partner or neighbour with no limit, at every start.

**Test.** `bugs/cases/a788_read_only_node_loses_its_disk.py`.
