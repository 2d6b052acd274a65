# S994: `take-over` exits with 0, and the node goes back to waiting for its recorder

**Found by** a model tracing a test that failed now and then.

**How it showed.** `a_node_that_has_lost_its_disk_does_not_retire_as_having_left_no_keys` waited a minute for the node to serve, in 5 of 58 runs on busy cores.

**Cause.** A lone machine relays while it waits, so it counts as serving, and the operator's word only dropped the questions that were open then. If its last run had died while a view was being chosen, that view came to light in the next ballot. The dead recorder was then awaited again, with no word left.

**Fix.** `Recall` remembers the recorders that the word gave up, until the run takes a role. Each still has a second to answer for a later view.

**What failed.** The first guess was a witness that the first view had not named. A wait of 8 s before the faults changed nothing.

**Cost.** None on the path of a call. Not timed.

**Test.** `an_operators_word_outlasts_a_view_that_was_half_chosen` in `crates/lab/sim/tests/scripted/recorders.rs`.
