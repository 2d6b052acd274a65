# S2822: a standby with an empty disk needs twice its partner's disk and memory, and may never give cover again

**Found by** a model testing backlogs.

**Promise:** DSK6, DSK7, and "A standby needs the same size as its partner" (`docs/production.md`).

**Takes:** one lost disk, or `add-standby`, while many keys wait.

**Steps.** Both machines have volumes of 170 MB. 64,000 waiting keys of 8,192 bits fill two thirds of each. Empty the standby's, and start it.

**Expected:** it copies, and covers. **Got:** it stops with `the disk is full`. A lower `[audit] megabytes` does not start it, and emptying it again repeats the failure.

It showed in 3 of 3 copies. With its disk kept, it returns.

With room to spare, the excess stays. Beside a partner with 1,367 MB of memory and 515 MB of store, the new standby had 2,602 MB of locked memory, and a journal of 475 MB beside its store. With a million small keys it had 696 MB against 433.

**Cause** (read; sizes measured). `Disk::replace` (`core/src/machine/replication/disk.rs`) makes the whole copy one commit. So it is sealed whole into one journal, and read back whole to be folded. `MAX_JOURNAL_BYTES` (`store/src/folder.rs`) does not bound one commit, and `Journal::wipe` never shortens the file.

**Fix.** The records of a copy that the disk lacks are stored in commits of 8 MiB, and the store folds each before it takes the next. Each has a mark that lists its records. The last commit has the rest of the copy and removes the marks, and a start that finds any erases what they list. So a crash still leaves the disk as it was, or with the whole copy. A wiped journal of over 32 MiB is cut back.

**Cost.** There is one new kind of record, which is on a disk only during such a copy. Release 0.5.0 cannot read it: see [S3090](S3090.md). A standby that returns with an old backlog still holds that and the new one until the last commit.

**Tests.** `a_standby_stores_a_large_copy_in_parts_and_is_as_it_was_if_it_dies_between_them` in `crates/lab/sim/tests/scripted/backlogs.rs`, and `large_commits_do_not_gather_in_the_journals_and_none_leaves_them_long` in `crates/site/store/src/tests.rs`. They replace the script.
