# K23: after an upgrade from 0.1.0, a device's repeats became pad

**Found by** a model testing upgrades, as a lead.

**How it showed.** A device of 200 kbit/s served all its keys again after the upgrade, and 6,653 of 7,550 were taken in. Release 0.1.0 itself took 193 of 7,361. From `7c3bf81` and `9f647e8`, none was.

**Cause.** Release 0.1.0 kept the first 64 IDs of a block, and dropped any block that held one. Later releases drop single keys, so they took the rest of each block.

**Fix.** After an ID from such a block, the device's next 3,072 keys are dropped too, which is more than any block of 0.1.0 held. The same trial then takes in none.

**What has no fix.** The store has no trace of a block's later IDs, or of any before its last 64 blocks. A repeat that begins there looks exactly like fresh key, as it did to 0.1.0.
So the upgrade has a step: empty the devices, and destroy any saved state that they could go back to.

**Cost.** Up to 3,072 fresh keys after such a repeat, until the link has taken in a whole window of new IDs.

**Test.** `spent::tests::the_keys_that_follow_a_repeat_of_a_block_that_the_first_release_cut_short_are_left_out`.
