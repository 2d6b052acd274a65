# W74: a replaced machine recorded delivered keys as expired

**Found by** a model testing on real processes. The active machine was paused through a key's lifetime, while its standby delivered the key.

**Cause.** On waking, it ended the keys that were due before it heard that it had lost its role. That commit never finished, but its entries reached the machine's own trail.

**Fix.** A sweep ends only keys that were due when it began, and only after a commit made since. A machine that has been replaced can finish none.

**Cost.** One more sync for each sweep, by which a key's erasure is later.

**Test.** `a_machine_that_was_replaced_in_a_pause_…` in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`.
