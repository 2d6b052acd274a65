# K26: one relay could see all of a key that was not marked

**Found by** a model that reviewed the design. It is **fixed**.

**How it shows.** Two paths that share no link may share a relay. It then saw all 256 bits of a key, with no mark, even for a pair that refuses one path. Otherwise one relay usually saw 248.

**Cause.** A relay had its lane in the clear between its two pads. The mark says only that a key took one path.

**Fix.** Every shipment is encrypted from end to end, so no relay sees any bit. See [hybrid-keys](../decisions/hybrid-keys.md). Marking keys by what one relay carries would have marked nearly all of them, and hidden none.

**Tests.** `all_other_nodes_together_recover_no_key_with_all_the_link_key`. `they_recover_every_key_once_the_mixing_is_taken_out` shows the bug.
