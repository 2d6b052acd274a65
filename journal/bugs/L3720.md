# L3720: audit entries stay on one disk once their recorder's standby is removed

It takes a node whose recorder was another node's second machine. If that machine dies and is removed, the next lost disk takes the entries, however much later.

**Found by** a model testing the fix of [L3551](L3551.md), on bc15efe4. Release 0.5.0 copies nothing again.

**Promise broken.** `docs/storage.md#the-audit-trail`: `issued` and `delivered` "outlive disks that are lost one at a time". Every machine's log says that its trail has been compared.

**Steps.** Give the witnesses of `east` standbys. Stop first machines until `north.standby` records for `east`, and let Bob collect a key there. Start them again. Kill `north.standby`, run `remove-standby north`, and wait for the logs. Start `east` on an empty disk.

**Expected** the entry on two disks. **Got** it on none.

**Control:** it holds if `north.standby` returns with an empty disk instead.

**Cause.** A recorder's copies are on that machine alone, and not on its partner. `Loaded::ever_witnessed` counts a removed standby only against its own node, so nobody compares with the nodes that it was a witness of. By reading, so it is with the copies that a witness's standby has fetched again.

**Fix.** A machine notes each machine that is gone, and a witness's removed standby is one.

**Cost.** After `remove-standby`, the witnesses of each node that it was a witness of read that node's whole trail, at up to 2 Mbit/s.

**Test.** `a_recorders_standby_is_removed` in `bugs/cases/l3720_entries_that_are_not_copied_again.py`, which failed without the fix.
