# T2462: `--trace` changed a third of simulated runs

**Found by** the last check's seed 4399846512664, which failed only when it was not traced.

**Cause,** traced by a model studying the seeds. `World::lend` turned `Told::Synced` into `Told::Events`, so a turn polled where it would have stayed quiet. That changed 152 of 450 runs.

**Fix.** Tracing only reads what a machine is told.

**Test.** `tracing_changes_no_run`, in `crates/lab/sim/tests/search.rs`.
