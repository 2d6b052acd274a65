# W57: `thaw` from a directory that had missed a node skipped its guard

- **Found by** a model testing the operator's commands.
- **How it showed.** A node that the copy lacked reported `rolled-back`, and `thaw` exited with 0.
- **Cause.** `thaw` and `take-over` asked only the machines in their own map, at the addresses there.
- **Fix.** Both are refused in a directory that has missed a change, as every change is.
- **Cost.** Such a copy must `pull` first, and each order asks every machine once more.
- **Test.** `a_directory_that_has_missed_a_change_vouches_for_no_disk_and_no_stopped_machine` in `processes/held_back.rs`.
