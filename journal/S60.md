# S60: a pair gets no keys long after the last fault

**Found by** the fault search, in 26,000 fresh seeds. **Open.**

**How it shows.** `keybraid search --seed N`, for 770004566, 770008152, 770009995, 770010661, 770010878, 770012818, 770016007, 1099512328480, 2199023956453 and 3298535583944.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
