# W924: the trail omits changes to two-person control

**Closed.** `of_maps` destructures the whole map, and describes the rule, its operators, each newly pinned key and the formats. A change of `relay_only` has a line, and so has a move that rests on `--stopped`, which approvers are shown too.

**Found by** a model testing the operator's tools.

**Promise broken.** Each change of configuration is recorded with each old and new value (`docs/storage.md#the-audit-trail`).

**How it showed.** One approved `apply` takes Rui out of `operators`, and the trail says only `write inventory.json`. Another turns `approvals` off, and no entry mentions them. So an auditor cannot tell when the rule held, or who could approve. It showed in 2 runs of 2. The control, which changes the network's name and links' rates, held.

**Cause.** `apply_approvals` (`crates/operator/cluster/src/deployment/approvals.rs`) describes these changes only in `unseen`, which `apply` prints. `sign` (`save.rs`) takes the edition's lines from `differences::of_maps`, which does not look at `approvals`.

**The same mistake elsewhere** (read, not run). `of_maps` also skips the rule's beginning, its pins, and the formats that `finalise` raises. A change of `relay_only` is only in `unseen`. In one run, neither the approver's listing nor the edition's description said that a move rested on `--stopped`.

**Test.** `bugs/cases/w924_trail_omits_the_rule.py`.
