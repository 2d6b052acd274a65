# L3721: a `delivered` at a recovery node is not copied again after a lost disk

It takes a recovery, and a lost disk at the recovery node before `evacuate`. The recorder's next lost disk then takes the entries, however much later.

**Found by** a model checking a record of clients, on bc15efe4. Release 0.5.0 copies nothing again.

**Promise broken.** `docs/storage.md#the-audit-trail`: `issued` and `delivered` "outlive disks that are lost one at a time". Every machine is up, and the log says that the trail has been compared.

**Steps.** Bob is at `east`, and his recovery node is `north`. Kill `east` until he is recovered, and start it again. Let him collect a key at `north`. Start `north` on an empty disk, and wait for the log. Do the same at its recorder.

**Expected** the entry on two disks. **Got** it on none.

**Control:** it holds if `evacuate east --back` comes before the lost disks.

**Cause.** `may_have_recorded` in `recopy/giving.rs` goes by the slave's homes, as since [L3550](L3550.md). A recovery node is among those only once `evacuate` has written the stay. The recorder gives nothing, and is not asked again.

**Fix.** A recorder also gives a node the `delivered` copies of the slaves whose recovery node it is, and of revoked slaves, whose recovery node it no longer knows. It names their homes as third machines, so the asker keeps only those that no home has. A change of `recovery` already writes the stay.

**Cost.** Those copies are sent and compared although most are their home's. If that home is down, the asker keeps them all. A node can read the entries of revoked slaves from its witnesses.

**Test.** `a_key_is_collected_at_a_recovery_node` in `bugs/cases/l3720_entries_that_are_not_copied_again.py`, which failed without the fix.
