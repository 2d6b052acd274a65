# S701: an approved removal that must wait stops every other approval

**Closed.** `approve` stages the edition, and saves it only once its departures are safe. So a refusal exits with 2 and changes nothing.

**Found by** a model testing access.

**How it showed.** Piet approves `retire-node north`, which is refused since north keeps a pad. From then on he and Olga can approve nothing for each other. Hers get "the network has changed since this was proposed", and his get "does more than its files show". So a leaked operator's key cannot be revoked, and nor can the link be retired, which is what the refusal advises. `pull` does not help. With only these two at hand, it lasts for as long as the node has pads, or until `--force`.

**Trigger.** Plain use: `approvals = 2`, and a `retire-node` while a neighbour has an unfinished key between two of its own applications.

**Promise broken.** OPS21: revocations of callers and `retire-link` go through while a removal is refused.

**Cause.** The proposer makes no check (crates/keybraid/src/commands/admin/publish.rs:87). `approve` saves the edition before its own (crates/keybraid/src/commands/admin/approve.rs:60), so that directory is ahead of the nodes and of every other (crates/operator/cluster/src/proposal.rs:131,143). Nothing goes ahead of a removal under approvals (crates/operator/cluster/src/deployment/ahead.rs:30).

**The same mistake elsewhere.** W705. By reading: any `replace` or `remove-standby` that is refused, as for a machine that still answers.

**Runs.** 4 of 4, and once by hand. The control held twice.

**Test.** `bugs/cases/s701_refused_removal_blocks_approvals.py`.
