# L68: a slave is told that an acknowledged key is gone

**Found by** the fault search, in 26,000 fresh seeds. **Open.**

**How it shows.** `keybraid search --seed N`, for 770001173, 770003751, 770008105, 770009021, 770009341, 770010337, 770010551, 770013569 and 2199023956685.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
