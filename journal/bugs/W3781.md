# W3781: a node that runs short of open files for a moment stays down, as after a failed sync

It takes a process, or by reading a host, with room for just two more files when a node that it is a witness of calls. Callers cannot cause that, since the node limits their share. The fix of [W3740](W3740.md) brought it, so it is in no release.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** Only a failed write or sync stops a node (`docs/storage.md#failures`). None failed here.

**Steps.** Lower the limit on open files of `north` with `prlimit`, until two are free. Have `west` record an event.

**Expected** that it serves on, as on bc15efe4. **Got** exit code 1, which the unit does not restart: `a write could not be made durable: cannot sync DATA: Too many open files`.

**Control:** it holds with 20 free.

**Cause.** `hold_tip` now fails the store if `sync_dir` fails, and that reports a folder which it cannot open as a failed sync. By reading, `is_failed_write` takes it for one at a start too.

**Fix.** The folder is opened first, and only the syncs themselves fail the store. A failure to open it at a start is no failed sync either.

**Cost.** None.

**Test.** `bugs/cases/w3781_short_of_files_is_a_disk_failure.py`, which failed without the fix.
