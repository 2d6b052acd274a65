# W1300: after a collector is killed, its files are refused unless they are joined

**Known issue.** If `audit export` is killed within a part and resumes in a new file, `verify` and `query` refuse the two files. Join them with `cat`.

**Found by** a model testing the fix of [W1215](W1215.md).

**Promise.** [A crash leaves no line unsigned](../../docs/storage.md#export), and checking needs only each machine's exports, oldest first.

**How it showed.** A collector got SIGKILL while it wrote to a pipe. Its next run wrote that part again, to a new file. Given both files, `verify` called the trail broken, or stopped at the torn line, and `query` gave no answer. It showed in 3 of 3 runs. The same bytes in one file passed.

**Cause.** It is a remainder of W1215. `Signatures::end_file` (`crates/site/store/src/audit/attest.rs`) reports the open part at each file's end. `Export::for_each` (`crates/keybraid/src/commands/audit/exports.rs`) does the same with a torn last line.

**Fix to try.** Keep each machine's open part, and the torn line, until the last file. Report them only if no later signature has covered those very lines.

**Test.** `bugs/cases/w1300_killed_export_resumes_in_a_new_file.py`.
