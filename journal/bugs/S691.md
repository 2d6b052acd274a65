# S691: `pull` retires a node that is an application's recovery node, and the next restart of its home sends it there

**Closed.** `leave_retired_nodes` ends every edit and merge. It takes a retired recovery node from each application, by way of a stay, and `pull` says so. A hand edit of `recovery` is checked too.

**Found by** a model testing the operator's tools.

**How it showed.** Anna's home is silent for a few seconds, and the witnesses recover her to a node that has been retired. Her home then answers her with `catching_up`, and every other node with 401, so she gets no key although every machine in service is up. By the code, that lasts until an operator runs `evacuate --back`, and comes again with each such restart.

**Trigger.** One operator's `retire-node south` races with another's `enrol anna --recovery south`. An `--offline` change in a second copy of the directory is enough. `pull` keeps both. Later, her home restarts slowly.

**Promise broken.** B11 and REC1. `retire-node` refuses to retire a recovery node, and docs/operations.md warns only of an application *on* a retired node. `export` leaves a retired recovery node out, so `apply` of an exported file would not remove it (read, not run).

**Cause.** `merge_revocations` (crates/operator/cluster/src/deployment/merge.rs) calls `take_out_of_service`, which skips the check in `retire_node` (deployment/nodes.rs), and `homeless` (deployment/moves.rs:110) looks only at `node`. On the nodes, `AppIndex::put` (crates/site/config/src/index.rs:154) makes a refuge of a retired node, and `Watches::poll` checks only that the home is not retired. `terms_of` (deployment/applications.rs) hides it.

**The same mistake elsewhere** (read, not run). `give_up_numbers_of`, when both sides added a node under one number, and a hand edit of `recovery`, which is never put to `check_terms`.

**Runs.** `bugs/cases/s691_recovery_node_retired_in_a_race.py`: 2 of 2, and the control held.
