# W2890: the dashboard's advice on which link to upgrade moves among links that are alike

**Found by** a model trying the dashboard in a browser. In a steady overload it named another link in 8 of 13 readings.

**Cause.** `best_upgrade` (`crates/keybraid/src/commands/plan.rs`) takes the first upgrade of a new plan for each reading. A difference of 1% between links decides that, and readings differ by more.

**Fix.** The dashboard advises an upgrade only if it gives a tenth more supply than the next best, or than none (`PhasePlan::has_clear_upgrade`). Otherwise it says that no one link stands out, and gives the first only as an example, which can still move.

**Cost.** In a large network most single upgrades gain under a tenth, so the choice is often called close. The tenth is a guess at the noise, and was not measured.

**Test.** `an_upgrade_is_no_clear_choice_among_links_that_are_alike`, in `crates/operator/plan/tests/plans.rs`. It has the four readings of the script that showed the bug, which asked for one steady name and is deleted. It tests a new function, so it cannot run without the fix. The new sentence has not been seen in a browser.
