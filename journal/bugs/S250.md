# S250: neither of two copies stopped, after a replayed announcement

**Found by** the fault search, in seed 5497578145830. TLS rules out such a replay, so only the node itself could cause this.

**Cause.** The original's `Here` came again on the copy's connections. Most witnesses then took both for one process, and called neither replaced. Only one led a view.

**Fix.** A connection has one process. A peer that hears two names on one believes neither, and asks again.

**Test.** `one_copy_stops_although_peers_have_been_told_that_it_is_the_other` in `crates/lab/sim/tests/scripted/copies.rs`.
