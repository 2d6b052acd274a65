# S6: a full disk could not start with a lower `[audit] megabytes`

**Found by** a model testing storage, which let the trail fill a small volume and then followed the manual.

**Cause.** A start folded the journal before it dropped entries, in one transaction, and deleting needs room too.

**Fix.** The file `reserve` holds 2 MB. A start that finds the disk nearly full gives it back, drops what is past retention in small transactions, and then folds. Until the disk can spare the
reserve again, the database may not take the last megabyte, or at a start the last half. So restarts that change nothing cannot use up the room for the one that does.

**What failed.** At first the database could not grow at all without the reserve. On a 6 MB volume the trail was already under 1 MB, so nothing was freed and the node stopped again.

**Cost.** 2 MB a node. A folder of an earlier format has no reserve, and needs free space for its migration.

**Test.** `bugs/cases/s6_full_disk_cannot_start.py`, since only root can mount a small volume.
