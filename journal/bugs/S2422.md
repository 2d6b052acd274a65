# S2422: a site gave no key for 3.4 s although every witness had answered

**Found by** the fault search, as seed 10997016277983.

**How it showed.** The active machine was paused for 0.2 s as its standby's disk hung. The standby began a ballot, and the active machine outbid it on waking. It had all five promises within 70 ms, but proposed only 3 s later.

**Cause.** Before it drops its partner, a machine shows that it hears its witnesses, by a fresh question. `Election::ask_now` did nothing during an attempt, and the wait for the answers ended that attempt. So nobody asked until the periodic question.

**Fix.** The question is put when the attempt ends, unless its next phase has put one. That covers the same call in `Recorder::tell` and `miss_partner`. It costs nothing else.

**Test.** `a_question_that_was_wanted_during_an_attempt_is_put_when_that_ends`, in `crates/site/core/src/machine/election/mod.rs`. The seed passes too. Three sweeps of those two faults in a script did not meet the case.
