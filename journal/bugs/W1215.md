# W1215: an export that resumes in a new file is called a forgery

**Known issue.** If `audit export --cursor` is interrupted within a long export, and its next run writes a new file, `verify` says that lines were rewritten. Join the two files with `cat`.

**Found by** a model testing the fixes to the trail.

**Promise broken.** A collector "resumes from `FILE`", and checking needs only "each machine's exports oldest first" (`docs/storage.md#export`).

**Trigger.** A collector gets SIGTERM while it is over 5,000 entries behind, and each run writes its own file. Both runs exit with 0, and no entry is missing. `verify` of both files calls the trail broken, with "lines were removed, added or rewritten after the node signed" for the parts of the second. By reading, a node that fails in mid-export does the same.

**Cause.** Each part's signature names the whole export's start, which the cursor keeps as `unsigned_from` (`crates/keybraid/src/commands/audit/follow.rs`). `Signatures` (`crates/site/store/src/audit/attest.rs`) begins afresh with each file, so it expects that file's first entry.

**Fix to try.** Carry a machine's open export from one file to the next. Let a new run begin a new export, so that its file can be checked alone.
