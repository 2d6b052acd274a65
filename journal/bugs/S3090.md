# S3090: a standby that is stopped during its copy cannot go back to 0.5.0, which exits with "stored record is damaged"

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** A machine can go back until `finalise` (`docs/runbooks.md`). S2822's page and changelog line say that 0.5.0 serves after it has copied from its partner again.

**Steps.** 51,200 keys of 8,192 bits wait at west. Empty its standby's disk, and start it. Once the first part is stored, end it by SIGKILL, or by SIGTERM as a rollback does. Start it on 0.5.0.

**Expected.** It copies again, and covers.

**Got.** It exits at every start: `error: stored record [2a, 00] is damaged`. The site has no cover, and the operator is told that a sound disk is damaged. No key was lost.

**How often.** 3 of 3, one of them after SIGTERM. The control, whose copy has finished, holds. It is new, since 0.5.0 never writes that record.

**Cause.** The record is `UnfinishedCopy(0)` (by its number and the timing). By reading, 0.5.0 fails on an unknown record as it loads, and does not wait for a copy. `Disk::into_batch` gives up a copy at an orderly stop, but leaves its parts and marks.

**Fix.** An orderly stop erases the parts and their marks. After a crash, the next start does. That still kept a crashed machine from going straight back, so a copy is now stored in parts only after `finalise`.

**Cost.** Until then, a large copy takes as much memory and disk as in 0.5.0 ([S2822](S2822.md)).

**Test.** `a_copy_that_is_given_up_leaves_no_part_and_no_mark`, in `crates/site/core/src/machine/replication/copy.rs`, and `until_finalise_it_stores_that_at_once` in `crates/lab/sim/tests/scripted/backlogs.rs`. The script that found it needs a build of 0.5.0.
