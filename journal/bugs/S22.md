# S22: a crash of the slave's node left a pair refused

**Found by** a model testing the core. With a small quota, the pair got `quota` for an hour.

**Cause.** The crash undid collections, and only collecting a later key would have cleared them.

**Fix.** When either node restarts, the pair's waiting keys leave its quota. They still count in the master's ten.

**Cost.** A pair can have a second quota of keys after a restart.

**Test.** `a_crash_that_undoes_collections_does_not_leave_the_pair_refused` in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
