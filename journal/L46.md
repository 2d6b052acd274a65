# L46: a backup with an unsigned retirement cannot be restored

**Found by** a model testing the operator's commands. **Open, and not attempted.**

**How it shows.** `map.json` has `retired: true` for a node, by an edit that is not yet signed. `backup` exits with 0, and `restore` says that the file is not a whole backup.

**Cause.** `back_up` lists the files of the deployment as it is after the edit, but archives them as they are on disk. `restore` takes the edit again, and needs the retired node's settings.

**Fix to try.** List the files of the signed map too, or refuse a backup while an edit is unsigned.

**Test.** `bugs/cases/l46_backup_cannot_be_restored.py`, which is expected to fail.
