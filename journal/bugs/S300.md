# S300: a call just after a restore went unanswered

**Found by** the fault search, in about one seed in 2,000 with areas.

**How it showed.** A node that had just restarted from an old disk refused a call after 203 ms.

**Cause.** It took in all of its recorder's facts in the turn that admitted it. With 22,000 deeds that turn lasted about 40 ms.

**Fix.** A run that awaits admission takes them in steps of 512, [each committed as it goes](P420.md), and then proposes its view. That puts off its admission by 2 ms for each thousand.
A machine that takes over from its partner starts its node only once it has won, so it still takes any facts that its disk lacks in that turn.

**Test.** `a_backlog_that_comes_back_from_the_recorder_holds_up_no_call` in `crates/lab/sim/tests/scripted/waits.rs`.
