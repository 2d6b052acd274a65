# W1023: an export that was cut short passes, if another follows it

**Found by** a model testing the audit trail.

**Promise broken.** `verify` exits with 1 for a trail that is incomplete (`docs/storage.md#verify`). Dropping a part of an export still shows ([W724](W724.md)).

**Trigger.** Each machine's export is appended to one file. West stopped during its own, which exited with 2 after 5,000 of 7,680 keys. `verify` exited with 0, and said "No ID is in doubt". Release 0.3.0 exits with 1. Whoever holds such a file can also delete an export's later parts unseen, as the script does. In the control the cut export has its own file.

**Cause.** `Signatures::check` (`crates/site/store/src/audit/attest.rs`) overwrites `is_continued` at each signature, whoever made it. Only `finish` reads it, at the file's end.

**Fix to try.** Keep that flag for each trail, and clear it only when a later export of that trail reaches an end at or past it. Report `CutShort` for any that is left.

**Fix.** Each machine has its own mark that more follows. Only a signature of that machine which is later, or reaches as far, clears it.

**Test.** `bugs/cases/w1023_cut_export_passes_before_another.py`.

**Cost.** `verify` keeps one mark for each machine in the file. That was not timed.
