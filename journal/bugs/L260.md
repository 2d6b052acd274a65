# L260: a key with one pad and no mask lost its token with the disk

**Found by** emptying a node's disk twice after an upgrade from the real release, with no `admin sync` between.

**How it showed.** In four runs, 11 of 38, 22 of 32, 25 of 31 and 39 of 42 retries within the node got new keys or 400.

**Cause.** The keeper of the one pad could have made such a deed up, so its token was always dropped.

**Fix.** It is believed for as long as the node may have made one: while it has no mask, and for a key's lifetime after. Its views [record that](../decisions/deposits.md).

**Test.** `a_key_with_one_pad_and_no_mask_keeps_its_token` in `crates/lab/sim/tests/scripted/keepers/deposits.rs`.
