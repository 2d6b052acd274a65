# S2423: a retry is refused for good if its key has outlived two masks, its slave has moved, and its node loses its disk

**Found by** the fault search, in seed 57176404644550. A model traced it.

**Cause.** A deed carries a voucher, which its source made under the mask of that time. A source that has lost its disk believes a token only with a good voucher, if the key is at a former home of the slave. It cannot check one whose mask it has erased.

**Fixed in part.** In the seed, the mask was erased after the loss, while the recalled deeds waited for their keys. Those deeds now hold their masks, and the seed passes.

**Fix** of the rest. With each new mask, a node that has tokens tells its recorder its deeds again, 320 a second, with new vouchers. It goes on to no further mask until it has.

**Cost.** One more copy of the waiting keys' deeds in each epoch. Five million of them hold a mask for over four hours.

**Test.** `a_retry_gets_a_key_that_had_outlived_two_masks_when_its_node_lost_its_disk`, in `crates/lab/sim/tests/scripted/hybrid/renewal.rs`, failed without it.
