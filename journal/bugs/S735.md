# S735: an export that is cut within a character makes the collector's whole file unreadable

**Found by** a model testing storage.

**What happens.** `audit export --cursor` is cut short by a full file, in the middle of the `ö` of an application's name. The next run resumes and exits with 0. `audit query --export` then refuses the whole file: `stream did not contain valid UTF-8`. `audit verify` reads it with the same code.
Cut one byte earlier, the file is read as it should be.

**Trigger.** A crash or a full disk at the collector, and names outside ASCII. The chance is their share of the file's bytes.

**Promise broken.** `docs/storage.md#export`: an export "resumes from `FILE`" (TRL14). It is what is left of S370.

**Cause.** `Export::for_each` reads each line into a `String` (`crates/keybraid/src/commands/audit/exports.rs`, `read_line`), which fails before the line can be taken for a torn one.

**The same elsewhere (by reading).** A torn line that ends in zeros, as after a power cut, is no `is_eof` error either. Neither the output nor the cursor is synced (`follow.rs`), so a power cut at the collector can also leave the cursor ahead of the file.

**Runs.** 2 of 2. The control held.

**Fix.** Lines are read as bytes, and one with zeros in it counts as torn too. The output, the cursor and its draft are synced in order.

**Test.** `an_export_that_crashes_in_the_middle_of_a_line_resumes_to_a_file_that_verifies`. No test cuts the power.
