# W27: an old disk delivered finished keys after a second restart

**Found by** a model testing the core. The reply was marked as a possible repeat, where 400 or `catching_up` was due.

**Cause.** That the disk was old was only in memory, and the witnesses vouched for the next run.

**Fix.** Each stock's record says so, in the commit that begins the new lineage, until its ledgers have been compared.

**Test.** `a_disk_that_was_found_to_be_old_…` in `crates/lab/sim/tests/scripted/delivery/evidence.rs`.
