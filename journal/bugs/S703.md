# S703: `pull --force` can never be approved, and trying it stops all approvals

**Closed.** The survey gathers the heads that nobody can supply. `approve` counts those that a proposal gives up, shows them, and passes over its own stand-in.

**Found by** a model testing access.

**How it showed.** Nodes have only the head of an edition, and one that restarts answers `catching_up` with no end. `sync` advises `pull --force`. Its proposal is refused by the approver: "does more than its files show". Once both have tried it, neither can approve any change of the other's: "the network has changed since this was proposed".

**Trigger.** `approvals = 2`, an edition of several pieces, and the loss of the approver's machine while `approve` sends it.

**Promise broken.** OPS50 (`pull --force` gives it up), and so B7 and B11 at each machine that restarts.

**Cause.** `pull --force` signs a stand-in edition, numbered one above the head, and keeps it in that directory alone (`Edition::giving_up`, crates/site/config/src/edition.rs). The approver allows only one above the last number that he knows (crates/operator/cluster/src/proposal.rs:143). His own stand-in has another ID, so her proposal does not supersede it (proposal.rs:131).

**The same mistake elsewhere.** S701: there too a directory holds an edition that no other can get.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/s703_head_cannot_be_given_up_under_approvals.py`.
