# A5: a revocation is ignored after a failed write, while a disk hangs, or beside invalid settings

**Found by** a model testing the node's disks and files.

**How it showed.** With the configuration's disk full, the second of two revocations did not hold. With the data disk hung, a revoked application collected five keys of five.

**Cause.** A change was written, and entered in the trail, before it was put in force, all under one lock. An earlier failed write, or invalid settings, dropped the edition.

**Fix.** A change has three steps, each with its own queue. Verified revocations go in force from memory. Then the files are written and put in force. Then the trail is written. A task tries each second until the editions are on disk. A machine that an edition revokes, retires or drops stores that, and is dismissed.

**What failed.** Setting aside every edition that came with invalid settings broke `a_bad_change_is_refused_whole`. Only one that revokes something is kept.

**Cost.** A change can be in force a moment before its audit entry. `admin` still waits for the entry.

**Test.** `it_holds_*` in `crates/keybraid/tests/processes/daemon/revocation.rs`. They hang the configuration's disk, so calls are not refused for another reason.
[A script](../../bugs/cases/a5_revocation_on_a_full_disk.py) fills a real disk. The one that first showed the bug copied the data folder there too, which no longer fits beside the reserve of [S6](S6.md).
