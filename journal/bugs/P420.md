# P420: a restarted node's first refusals are late

**Known issue.** A call that waits for a restarted node's admission can be refused just after 200 ms.

**Found by** the fault search: `keybraid search --seed 8796127022974`.

**Cause.** A run takes in its recorder's facts and its waiting calls in the one turn in which it is admitted, which lasts up to 28 ms.

**Test.** `the_seeds_of_p420_would_refuse_in_time` in `crates/lab/sim/tests/search.rs`.
