# W1262: a clock that is put forward as its machine reboots counts as time down

**Limit of the design.** A clock that is put forward between a machine's last sample and its first after a reboot reads as time down in `report`. Within one boot, the report knows it for a jump.

**What happened.** If a machine first starts with its clock behind, and the clock is then put forward, `report` counts the step as time down.

**Found by** the model that fixed [W900](W900.md), by reading.

**Promise broken.** A site is down only while none of its machines answers calls (`docs/history.md`).

**Cause.** The record begins with its oldest sheet, and nothing on a new disk shows that its date is wrong. `Tally::sample` (`crates/site/history/src/tally.rs`) has only the wall clock, so it takes the step for a pause.

**Fix.** Each sample compares the clock with the time since boot, and the sheet stores each jump forward. A virtual machine that its host has paused looks the same, so the report calls that time unknown: it is neither up nor down, and the report names it and exits with 1.
A jump counts for nothing once the clock has come back into it, or where the partner served.

Each sheet also stores its last sample's clocks and the boot's ID. So a run compares its first with the last run's, and a jump while the daemon was stopped is noted too.

**What is left.** Across a reboot no clock has run on, so a jump looks just like time with no power. To call all such time unknown would leave the report with no figure for a real outage. Its neighbours' alarms could tell the two apart only if they had run meanwhile, and that was not built.

**Tests.** `a_jump_of_the_clock_is_noted_and_a_pause_is_not`, `a_jump_between_two_runs_is_noted_and_the_time_stopped_is_not`, `a_jump_of_the_clock_is_in_the_answer_for_any_period_that_it_touches`, `time_that_a_clock_jumped_over_is_neither_up_nor_down_unless_the_clock_came_back`, and `bugs/cases/w1262_clock_set_after_the_first_start.py`, whose `as_it_boots` shows what is left.
