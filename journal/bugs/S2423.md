# S2423: a retry is refused for good if its key has outlived two masks, its slave has moved, and its node loses its disk

**Known issue.** It takes a key lifetime of over six hours.

**Found by** the fault search, in seed 57176404644550. A model traced it.

**Cause.** A deed carries a voucher, which its source made under the mask of that time. A source that has lost its disk believes a token only with a good voucher, if the key is at a former home of the slave. It cannot check one whose mask it has erased.

**Fixed in part.** In the seed, the mask was erased after the loss, while the recalled deeds waited for their keys. Those deeds now hold their masks, and the seed passes.

**A fix to try** for the rest: tell each deed again in each epoch.

**Test.** `a_retry_would_get_a_key_that_had_outlived_two_masks_when_its_node_lost_its_disk`, in `crates/lab/sim/tests/scripted/hybrid/renewal.rs`.
