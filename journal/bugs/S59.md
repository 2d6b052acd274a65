# S59: SIGTERM within a second of one slow sync at the standby stopped the site

**Found by** a model testing the fix of [S58](S58.md).

**How it showed.** The standby's syncs took 200 ms for a moment. The active machine got SIGTERM half a second later, and exited with the vote.

**Cause.** A machine that has left its partner behind waits a second before it relies on it again, and a stop lasts 100 ms.

**Fix.** A stopping machine does not wait.

**Test.** `a_stopping_machine_hands_over_to_a_standby_that_it_has_just_left_behind` in `crates/lab/sim/tests/scripted/standbys.rs`, where the site was down before the fix.
