# A706: if the edition that turns approvals on loses a race, the machines that took it obey nobody again

**Closed.** A merge needs the approvals of the rule of every side that was in force (`rules_in_force`). The winner's rule, or lack of one, then stands, and the other is listed as lost.

**Found by** a model testing access.

**How it showed.** Only east takes the rule, and most nodes take a colleague's change. `pull` settles that for the side with no rule, and signs the merge alone. East refuses it, and every later edition: "it needs the approval of 2 operators, and lacks 1". No directory has the rule any more, so none will write a proposal. `pull --force` does not help. With every line up, east serves a revoked application for good, and raises no `config-` alarm.

**Trigger.** A cut, or a true race, during the `apply` that turns the rule on, and one change by another operator.

**Promise broken.** OPS33, OPS34, CRT7 and CRT30 (the rule begins only if every machine answers).

**Cause.** That every machine answers is checked only before the change is sent (crates/operator/cluster/src/deployment/approvals.rs:28). Whether the merge needs approval goes by the winner's map alone (approvals.rs:18). `merge_losers` (crates/operator/cluster/src/deployment/merge.rs:82) does not look at the loser's rule, although it keeps whatever else a machine may depend on.

**The same mistake elsewhere.** By reading: a change of `approvals` or `operators` that loses a race, and a machine's new pinned key that does. Seen by hand: when the rule wins, the directory that made it cannot see the rival, so its `pull` only advises `pull`. The other directory's mends it.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/a706_rule_loses_a_race.py`.

**If the rule wins,** the losing change has one signature, and could be a forgery by one operator. So it holds up nothing. Any operator's `pull` lists it, and merges it with `--revoked-operator keep`.
