# W1215: an export that resumes in a new file is called a forgery

**Found by** a model testing the fixes to the trail.

**Promise broken.** A collector "resumes from `FILE`", and checking needs only "each machine's exports oldest first" (`docs/storage.md#export`).

**Trigger.** A collector gets SIGTERM while it is over 5,000 entries behind, and each run writes its own file. Both runs exit with 0, and no entry is missing. `verify` of both files calls the trail broken, with "lines were removed, added or rewritten after the node signed" for the parts of the second. By reading, a node that fails in mid-export does the same.

**Cause.** Each part's signature names the whole export's start, which the cursor keeps as `unsigned_from` (`crates/keybraid/src/commands/audit/follow.rs`). `Signatures` (`crates/site/store/src/audit/attest.rs`) begins afresh with each file, so it expects that file's first entry.

**Fix.** `verify` and `query` carry each machine's open export from one file to the next, so a collector's output may also be rotated between parts. A new run begins a new export, so its file can be checked alone.

**Cost.** None that could be timed. A crash within a part is still [W1300](W1300.md).

**Test.** `bugs/cases/w1215_resumed_export_is_called_a_forgery.py`.
