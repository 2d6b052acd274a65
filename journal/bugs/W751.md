# W751: `admin batch` exits with 0 and does nothing, for a file whose lines end in CR

**Found by** a model trying what others' public reports describe.

**What happens.** It prints nothing and exits with 0. The application that the file revokes still gets keys.

**Trigger.** The lines end in a carriage return alone, as in a spreadsheet's "Macintosh" text, and the first is a comment. Such files are rare. Every TOML file with those line ends is refused with the cause.

**Promise.** OPS2: exit code 0 means that the change is in force everywhere. OPS7.

**Cause.** crates/keybraid/src/commands/admin/batch.rs:43 and 71 split at LF alone, so the comment swallows the file.

**Elsewhere.** A line that ends in a backslash is refused as "a quote is not closed" (run once).

**Fix.** A line is refused if it holds a carriage return, or anything else that an editor shows as a line's end. The message names it, as it does a last backslash.

**Cost.** None.

**Test.** `bugs/cases/w751_batch_with_carriage_returns.py`.

**Runs.** 2 of 2, and once by hand. The control, with CRLF, holds.
