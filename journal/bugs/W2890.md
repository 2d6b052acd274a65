# W2890: the dashboard's advice on which link to upgrade moves among links that are alike

**Known issue.** It does not say that the choice is close, and can differ from `plan --dir`'s.

**Found by** a model trying the dashboard in a browser. In a steady overload it named another link in 8 of 13 readings.

**Cause.** `best_upgrade` (`crates/keybraid/src/commands/plan.rs`) takes the first upgrade of a new plan for each reading. A difference of 1% between links decides that, and readings differ by more.

**A fix to try.** Name every link whose gain is within the noise of the best, or plan on rates that are smoothed over minutes.

**Test.** `bugs/cases/w2890_advice_hides_a_tie.py`. It gives `plan` four such readings.
