# S723: after a full disk, a lower `[audit] megabytes` cannot start a node that was erasing a reserve

**Found by** a model testing storage.

**What happens.** The trail, of 9 MB, has nearly filled a volume. The node discards a link's reserve of 6 MB, the default size at 20 kbit/s, and stops with `the disk is full`. The operator sets `megabytes = 1`, as the manual says.
Every start then fails with `cannot write store.db: the disk is full`, although 8 MB of the trail may go. The node stays down, with its acknowledged keys, until the volume is made larger or the folder is thrown away.

**Trigger.** A nearly full disk, and any commit that erases or rewrites over about 2 MB. The script restarts the other of two sites. By reading, so do a neighbour's lost disk, `retire-link`, `thaw --discard`, a reserve that ages out, and a standby that takes a copy.
The file never shrinks, so a node that has once been rescued by a lower limit stays within 2 MB of this for good.

**Promise broken.** `docs/storage.md#failures`: "`the disk is full`: Free space, or lower `[audit] megabytes`, and start it" (DSK6). It is what is left of S6 and S53.

**Cause.** A fold is one SQLite transaction (`store/src/folder.rs:107`, `database.rs`, `transact`). Its rollback journal needs as much of the **file system** as the packs that it deletes. `drop_backlog` frees only pages inside `store.db`, which the rollback journal cannot use,
and `reserve` gives back 2 MB (`reserve.rs:11`). The commit is in the journal, so every start meets it again.

**The same elsewhere.** `drop_backlog` runs only if the reserve file was given back (`folder.rs:94-96`), which needs under 2 MB free. If a fold that needs 3 MB fails with 2.4 MB free, a start keeps the reserve file, drops nothing, and fails again whatever the limit.
That was seen once, with no reserve of key at all, on a link of 4 Mbit/s under load. A start with a lower limit also failed with no reserve on a link of 16 Mbit/s.

**Runs.** 2 of 2. In the control the trail takes the last byte, and the node starts.

**Fix.** A fold that finds the disk full drops the trail's backlog, and then goes on in transactions of about 256 KiB. All writes go first, and no commit counts as folded until they have, so a crash only repeats them. That holds for a running node too, which now survives the erasure.

**Test.** The script.

**Cost.** A start syncs both journals first.

**What failed.** The first try took every pack to hold 14 KiB. A reserve's are far larger, so the steps were too. They now go by each pack's real size.
