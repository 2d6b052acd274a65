# T781: the fault search excuses too much

**Open, with no test in CI yet.** Seeds with slow disks give takeovers no deadline. `Stranded` and `ForgottenByBoth` are excused within the budget.

**Found by** a model reading the journal against the code.
