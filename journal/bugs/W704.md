# W704: `pull` says that it took a change which lost a race

**Closed.** `pull` lists each change that is marked as lost under that heading, the directory's own too.

**Found by** a model testing access.

**How it showed.** A `restrict` loses a race, which another operator settles. A third directory's `pull` then lists the restriction under "Took these changes from the nodes", and exits with 0. It is in force nowhere.

**Trigger.** Any race, with a directory that pulls after it has been settled.

**Promise broken.** OPS34 and OPS2. Only the report is wrong.

**Cause.** `taken` has every change in the winner's history that is new to the directory (crates/operator/cluster/src/pull.rs:135), and `list` ignores `Change::lost` (crates/keybraid/src/commands/pull.rs:82).

**The same mistake elsewhere.** By reading: the loser's own `pull` then does not list his change as lost at all, and the refusal of a stale directory shows lost changes as ones "that the nodes have".

**Runs.** 3 of 3. The control held twice.

**Test.** `bugs/cases/w704_pull_calls_a_lost_change_taken.py`.
