# K3662: a key that only a stopped copy had gets a whole lifetime again

**Known issue.** It takes a restore of every other disk that had the key, at both of its nodes.

**Found by** a model listing what release 0.5.0 left open. It is what is left of [K2441](K2441.md).

**Cause.** The copy offers the key's record, whose age is as of a moment in the copy's own running time. `Ledger::enter_leftover` (`stock/ledger/skipped.rs`) cannot read that, and starts again.

**A fix to try.** Have the copy turn each stamp into an age as it offers the key. It must then load its running time and the stock's former lifetimes too, or a rise would be lost.

**Test.** `a_key_that_comes_back_would_keep_its_age`, in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs`.
