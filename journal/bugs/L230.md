# L230: a recorder erased wrapped keys as soon as a standby returned

**Found by** the fault search, in seeds 20021703, 20002972, 3298554884083 and 8796113022806, all past the fault budget.

**How it showed.** A lone machine wrapped a key. Its standby returned, and then both machines went back to disks from before the key. The slave got "not found", although the keepers had the pads. Release 0.2.0's shares lasted as long as their key.

**Cause.** The view dropped its former recorder once the standby was in step, and that recorder erased the deeds.

**Fix.** A view with a standby lists its former recorders until no wrapped key is left. The wraps of finished keys stay there that long too, without their pads.

**Test.** `a_wrapped_key_outlives_both_machines_disks_after_the_standby_has_returned` in `crates/lab/sim/tests/scripted/recorders.rs`.
