# W705: `approve` skips the checks on a machine that does not answer, and acknowledged keys get a final 400

**Closed.** The proposer checks the departures before it writes a proposal. `approve` stages the edition, and saves it only after the usual steps. A signature no longer exempts a silent machine from its checks.

**Found by** a model testing access.

**How it showed.** A site is lost and recovered, and its recovery node has yet to fetch the wraps from its recorder. Without approvals, `retire-node` is refused, and the slave gets 503 until the line is back. With approvals, `approve` retires it with exit code 0, no `--force` and no warning about keys. Every acknowledged key within the site then gets a final 400 for as long as the recorder is out of reach. The keys are not destroyed: a slave that asks again after the 400, once the line is back, gets them. This is the guard that L560 added.

**Trigger.** `approvals = 2`, one lost site, one line cut for a few seconds, and the steps of `docs/recovery.md#a-site-is-lost`.

**Promise broken.** B1 and KEY3 for a slave that believes the 400, OPS2, and `docs/recovery.md`: the site cannot be retired "while the recovery node awaits its recorder".

**Cause.** Neither operator's command makes the check. The proposer's returns before `make_safe` (crates/keybraid/src/commands/admin/publish.rs:87). The approver's saves the edition first (crates/keybraid/src/commands/admin/approve.rs:60), so the departure counts as signed by an earlier command (crates/operator/cluster/src/departures/find.rs:40). A silent machine that is signed away is bound to leave (crates/operator/cluster/src/departures/mod.rs:284), and its failed check is not even a warning (mod.rs:148).

**The same mistake elsewhere.** Seen once by hand: `remove-standby` of a dead standby that had served alone is refused without the rule ("may be behind it"), and goes ahead with exit code 0 under it. No key was lost in that run. S701 has the same root.

**Runs.** 3 of 3, and twice by hand. The control held.

**Test.** `bugs/cases/w705_approve_skips_a_silent_nodes_checks.py`.
