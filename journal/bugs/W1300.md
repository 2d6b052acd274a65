# W1300: after a collector is killed, its files are refused unless they are joined

**What happened.** If `audit export` is killed within a part and resumes in a new file, `verify` and `query` refuse the two files.

**Found by** a model testing the fix of [W1215](W1215.md).

**Promise.** [A crash leaves no line unsigned](../../docs/storage.md#export), and checking needs only each machine's exports, oldest first.

**How it showed.** A collector got SIGKILL while it wrote to a pipe. Its next run wrote that part again, to a new file. Given both files, `verify` called the trail broken, or stopped at the torn line, and `query` gave no answer. It showed in 3 of 3 runs. The same bytes in one file passed.

**Cause.** It is a remainder of W1215. `Signatures::end_file` (`crates/site/store/src/audit/attest.rs`) reports the open part at each file's end. `Export::for_each` (`crates/keybraid/src/commands/audit/exports.rs`) does the same with a torn last line.

**Fix.** An open part waits until the last file. It passes if a later file goes on from its last line, or if a later signature covers each of its lines. A torn last line passes if a later line begins with the same bytes.
A file that was cut short is now reported under its machine's name.

**Test.** `an_export_that_crashes_in_the_middle_of_a_line_resumes_to_a_file_that_verifies` in `crates/keybraid/tests/processes/collectors.rs`.
