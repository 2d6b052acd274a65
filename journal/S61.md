# S61: a pair with no uncollected keys is refused for `quota`

**Found by** the fault search, in 26,000 fresh seeds. **Open.**

**How it shows.** `keybraid search --seed N`, for 770003665, 770004182, 770005438, 770012340 and 1099512327906.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
