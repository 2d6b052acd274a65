# L42: a move forgot that a slave uses SKIP

**Found by** a model testing the delivery of keys. At a new home with one link, its master got a single-path key and it got a final 401.

**Cause.** Only the node that had been called knew, and each source knew it only for that node. See [L21](L21.md).

**Fix.** Every node stores the name, as in [L50](L50.md). An earlier fix had the former home tell the new one, which left a gap for as long as the former was down.

**Test.** `a_blind_slave_is_still_spared_at_its_new_home` and `a_blind_slave_is_spared_although_its_former_home_never_returns` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
