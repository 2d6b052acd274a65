# L3723: while a node's standby is down, its recorder does not fetch audit entries again

It takes a standby that stays down while the recorder and then the active machine lose a disk, however far apart. The entries from the standby's absence are lost.

**Found by** a model testing the fix of [L3551](L3551.md), on bc15efe4. Release 0.5.0 copies nothing again.

**Promise broken.** `docs/storage.md#the-audit-trail`: a recorder with an empty disk "fetches each `issued` and `delivered` that would be left on one disk". Its log does not say that the trail has been compared, since it cannot ask the standby.

**Steps.** Stop `east.standby`. Let Bob collect a key at `east`. Start the recorder on an empty disk, and wait 15 s. Start `east` on an empty disk, and `east.standby` on its own.

**Expected** the entry on two disks. **Got** it on none.

**Control:** it holds if `east` has no standby.

**Cause.** `look_up` in `recopy/giving.rs` gives no originals if the map has a standby for the node, since the two "refill each other". One that is down does not.

**Fix.** A machine gives its originals whether or not it has a partner. The asker keeps those that the partner lacks or does not answer for.

**Cost.** Each start of a witness now also compares 5 to 15 s of entries with both machines of such a node, at up to 2 Mbit/s. A new disk reads both whole trails.

**Test.** `a_standby_is_away` in `bugs/cases/l3720_entries_that_are_not_copied_again.py`, which failed without the fix.
