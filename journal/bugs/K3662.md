# K3662: a key that only a stopped copy had got a whole lifetime again

It took a restore of every other disk that had the key, at both of its nodes.

**Found by** a model listing what release 0.5.0 left open. It was what was left of [K2441](K2441.md).

**Cause.** The copy offered the key's record, whose age is as of a moment in the copy's own running time. `Ledger::enter_leftover` (`stock/ledger/skipped.rs`) could not read that, and started again.

**Fix.** The copy turns each stamp into an age, by the last running time on its disk (`stock/ledger/stopped_clock.rs`). So does a standby as it sets aside a key that its partner's disk overwrites. The key has the longest lifetime that the copy or the stock's other end knows of, since the copy may have missed a rise. No message or record has changed.

**Cost.** The copy decodes each record that it offers. The time for which it has been stopped is not counted, as no downtime is.

**Test.** `a_key_that_comes_back_keeps_its_age`, in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs`, which failed without the fix. No test has the age of an overwritten key.
