# W1262: a clock that is put right after a machine's first start counts as time down

**Known issue.** If a machine first starts with its clock behind, and the clock is then put forward, `report` counts the step as time down. Set the clock before the first start.

**Found by** the model that fixed [W900](W900.md), by reading.

**Promise broken.** A site is down only while none of its machines answers calls (`docs/history.md`).

**Cause.** The record begins with its oldest sheet, and nothing on a new disk shows that its date is wrong. `Tally::sample` (`crates/site/history/src/tally.rs`) has only the wall clock, so it takes the step for a pause.

**Fix to try.** Compare with a clock that also runs while the machine is suspended, and store each step. The report would leave those times out. A paused virtual machine may look like such a step, though, and it was down.

**Test.** `bugs/cases/w1262_clock_set_after_the_first_start.py` expects the failure.
