# S420: a pair gets no keys on poor lines

**Known issue.** On lines that stay slow and lossy, a pair can go without keys long after the last other fault, in a few seeds in a thousand or fewer.

**Found by** the fault search: `keybraid search --seed 8796127022596`.

**Cause.** Not traced. It may share one with [S88](S88.md).

**Test.** `the_seeds_of_s420_would_serve_every_pair_in_the_end` in `crates/lab/sim/tests/search.rs`.
