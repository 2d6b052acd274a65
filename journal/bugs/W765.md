# W765: after a cut, `plan --dir` says that a guarantee "survives the loss of any link"

**Found by** a model doing a bank's daily work.

**What happens.** One of a guarantee's two paths is cut. `status` says that it is at risk. `plan --dir` notes that the link "yields no key, and is left out", and then prints "0 at risk" and "survives the loss of any link". One more cut would stop the pair. It prints the same while the master's whole site is down.

**Trigger.** Any cut link or lost node. The alarm `shortage` sends the operator to this command.

**Promise broken.** `docs/planning.md`: `plan --dir` "measures a running network", and "`plan` and `status` list" the guarantees. The standing that it prints is false.

**Cause.** `crates/keybraid/src/commands/plan.rs:72` gives `guarantee_report` an empty list of failing links.

**The same elsewhere (by reading).** `crates/operator/plan/src/report.rs`, in `Plan::showing`, does so for a scenario with lasting faults. The sentence on voters, in `plan` and `status`, also counts machines that are already down.

**Runs.** 2 of 2, and once by hand. The control, with no cut, held.

**Fix.** `plan --dir` judges guarantees against the links that it left out and those with `guarantee-at-risk`, and a scenario against those that are dead in its last phase.

**Test.** The script.

**Not changed.** The sentence on voters still counts machines that are down.
