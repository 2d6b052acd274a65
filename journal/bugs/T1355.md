# T1355: the search holds a site to a raise of the lifetime that it never ran with

**Found by** the fault search, in seed 12094827913077, which is within the fault budget.

**How it showed.** Site 3 issues a key at 11.6 s, under a lifetime of 12 s. That is raised to 40 s at 13.8 s, and lowered again at 14.1 s. Neither of the site's machines takes a turn from 13.4 to 15.8 s.
Afterwards both of the key's nodes announce 12 s, also as their longest. The source ends the key at 28.2 s, and the slave gets `NotFound` at 28.9 s. So the key had more than its lifetime.

**Cause.** `take_back_lifetime` is for a setting that no machine could store, but `can_store` took a paused machine for one that could. Seed 12094827916616 is the same.

**Fix.** A machine that is paused, or whose disk hangs, can store nothing. A rise still counts if the node takes one turn under it.

**Tests.** `nor_is_one_that_came_and_went_during_a_pause_…` in `crates/lab/sim/src/search/trial.rs`, which has that case too, and both seeds in `crates/lab/sim/tests/search.rs`.
