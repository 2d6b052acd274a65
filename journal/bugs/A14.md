# A14: keys that had been sent outlived a revocation

**Found by** a model checking records of clients under faults. With no fault, unfinished keys were delivered again after `revoke` and `enrol`.

**Cause.** Only names with uncollected keys were looked at.

**Fix.** The fix of [A1](A1.md). Both nodes sweep every key whose owner they know.

**Test.** `keys_that_were_sent_are_erased_and_the_old_token_gets_new_ones` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`.
