# T11: the search expected a copy to forget the keys that it had issued

**Found by** the fault search, in seed 5497558139597.

**How it showed.** A second copy of a machine issued keys, and was then left in the original's place. It refused their master with `quota`, which the search called false.

**Cause.** The search's, not a node's. It records a copy's start only when the copy is left, and takes every start to clear the count.

**Fix.** Keys that were issued while the copy ran still count at that moment. Earlier ones do not, and any later start clears them all.

**Test.** `a_copy_that_is_left_still_counts_its_own_keys_until_it_restarts` in `crates/lab/check/tests/quota.rs`.
