# W56: a master's retry gets other keys

**Found by** the fault search, in 26,000 fresh seeds. **Open.**

**How it shows.** `keybraid search --seed N`, for 2199023957509.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
