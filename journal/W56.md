# W56: a master's retry gets other keys

**Found by** the fault search, in 26,000 fresh seeds. **Open.**

**How it shows.** `keybraid search --seed N`, for 2199023957509.

**Cause.** A key within a lone node had shares at two keepers. One keeper's link was removed, and the node lost its disk. The retry waited only for present neighbours.

**Fix to finish.** A draft asks every node for a missing share. A retry still gets new keys if no keeper is a neighbour any more, or 10 s into the run.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
