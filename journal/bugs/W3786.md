# W3786: on a release build, a finished key within a site is still recorded as `expired` after a lost disk

The fix of [W3722](W3722.md) held only by timing. Release 0.5.0 has all of W3722.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** TRL7: a node records `unknown` if it cannot tell that a key went uncollected.

**Steps.** Those of W3722, on a release build.

**Expected** `unknown`. **Got** `expired`, beside the `delivered-copy`, in 6 of 7 runs. The control holds.

**Cause.** Only a key that its deposit left parked was marked. If its pads had come back first, the deposit made it whole at once.

**Fix.** A key is marked whenever a deposit is the first word of it.

**Cost.** As W3722's.

**Test.** `nor_is_a_key_within_a_site_that_comes_back_from_its_keepers` in `crates/lab/sim/tests/scripted/delivery/forgotten.rs`, which fails without the fix.
