# S37: a file system that reports no size was taken for a full one

**Found by** a model testing the link devices and the upgrade. The fix of [S6](S6.md) caused it.

**How it showed.** On a tmpfs with no limit, a node stopped after 3 s of light load with "the disk is full".

**Cause.** Such a file system reports no blocks, free or otherwise, so the database was allowed no growth.

**Fix.** A size of no blocks is unknown, and sets no limit.

**Cost.** If such a disk does fill, a start does not give its reserve back. Delete the file `reserve` instead.

**Test.** `bugs/cases/s37_unmeasured_disk_is_called_full.py`, since only root can mount one.
