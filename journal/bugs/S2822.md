# S2822: a standby with an empty disk needs twice its partner's disk and memory, and may never give cover again

**Known issue.** No fix has landed.

**Found by** a model testing backlogs.

**Promise:** DSK6, DSK7, and "A standby needs the same size as its partner" (`docs/production.md`).

**Takes:** one lost disk, or `add-standby`, while many keys wait.

**Steps.** Both machines have volumes of 170 MB. 64,000 waiting keys of 8,192 bits fill two thirds of each. Empty the standby's, and start it.

**Expected:** it copies, and covers. **Got:** it stops with `the disk is full`. A lower `[audit] megabytes` does not start it, and emptying it again repeats the failure.

It showed in 3 of 3 copies. With its disk kept, it returns.

With room to spare, the excess stays. Beside a partner with 1,367 MB of memory and 515 MB of store, the new standby had 2,602 MB of locked memory, and a journal of 475 MB beside its store. With a million small keys it had 696 MB against 433.

**Cause** (read; sizes measured). `Disk::replace` (`core/src/machine/replication/disk.rs`) makes the whole copy one commit. So it is sealed whole into one journal, and read back whole to be folded. `MAX_JOURNAL_BYTES` (`store/src/folder.rs`) does not bound one commit, and `Journal::wipe` never shortens the file.

**Fix.** Store the copy in parts, behind a record that marks the disk as unfinished. Cut a wiped journal back to a usual size.

**Test.** `bugs/cases/s2822_copy_needs_twice_the_disk.py`.
