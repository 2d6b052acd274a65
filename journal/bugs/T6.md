# T6: the search read the settings of a machine that had been thrown away

**Found by** the fault search, in seed 4398936511201.

**How it showed.** A moved slave got `WrongPair` for an acknowledged key at its new home.

**Cause.** The simulator's, not a node's. A second copy had taken that machine's place, and was then restored to settings from before the move.
`World::config` still read the original's, which knew of the move. So the slave was sent to a node that did not have it in its directory, where a daemon would not have admitted it.

**Fix.** `World::config` and `World::latest_config` read the host that is at the machine's address. No check has changed.

**Test.** `the_seeds_of_l77_l78_s70_and_t6_pass` in `crates/lab/sim/tests/search.rs`.
