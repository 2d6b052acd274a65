# T781: `scenarios/lines.rs:66` lets any number of seeds starve a pair at 60 ms as S88, which claims 150

**Open, with no test in CI yet.** `scenarios/lines.rs:66` lets any number of seeds starve a pair at 60 ms as S88, which claims 150. Seeds with slow disks give takeovers no deadline. `Stranded` and `ForgottenByBoth` are excused within the budget.

**Found by** a model reading the journal against the code.
