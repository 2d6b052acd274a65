# S370: an export that was killed and resumed left a file that could not be read

**Found by** a model's trial, before release: 4 of 14 kills of `audit export --follow` on a long trail left a line unfinished.

The next run joined its first block to that line, so a collector lost the block, and `audit` refused the whole file. Blocks that came again also broke the signature's run.

The cursor's draft now exists while a page is being written, and a run that finds it begins a new line. `audit` skips a torn line that signed lines follow, and takes blocks that come again with the same hash.
A block that is missing or altered still fails.

**Tests.** `an_export_that_crashes_in_the_middle_of_a_line_resumes_to_a_file_that_verifies`, in the process tests, and the store's `a_signed_export_cannot_be_rewritten_or_shortened`.
