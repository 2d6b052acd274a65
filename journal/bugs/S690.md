# S690: a race whose losing side names a new recovery node can never be settled, and then no revocation can be made

**Closed.** A merge renames every node that an application names, by a destructuring with no `..`, and ends with `leave_retired_nodes`. Should a merge still fail its checks, `revoke` goes ahead of it ([A792](A792.md)). `pull` still saves the winning side before it stages the merge, since a later command may be what mends that, and exits with 1 if that fails. `revoke` opens a directory without a merge that cannot even be begun.

**Found by** a model testing the operator's tools.

**How it showed.** `pull` exits with 1: `applications.jsonl: line 3: no node is called "spare"`, although that file has no such line. From then on every change in that directory is refused with the same error, `revoke` included, so the application to be revoked goes on being served. Each other copy must `pull` first, and is then stuck in the same way. `pull --force` and `sync --force` do not help. The one way out that was found is to `add-node` under that name again, which nothing suggests.

**Trigger.** One operator adds a node, and enrols an application with that as its recovery node, as one would for a new recovery site. Some node takes those changes, and they lose a race to any other change.

**Promise broken.** OPS34 and OPS35 (docs/operations.md, "When two changes race": `pull` settles it, and keeps the enrolment), OPS36, and CRT7, since no revocation can be made.

**Cause.** `give_up_numbers_of` lists the loser's node as `spare (lost as number 5)`. `merge_applications` (crates/operator/cluster/src/deployment/merge.rs:325) renames `node` and `moved_from` to match, but not `recovery`. `Deployment::check` (deployment/save.rs) then refuses the merged directory. `pull` has already committed `losers.json`, and every `Deployment::open` merges it again (deployment/mod.rs:262).

**The same mistake elsewhere** (read, not run). The last line of `merged`, for a name that the loser enrolled again, takes `recovery` unchanged too. S691 is the case in which the name exists but is retired. More widely, any merge that fails `check` blocks revocations, since it is committed before it is checked.

**Runs.** `bugs/cases/s690_race_with_a_new_recovery_node.py`: 2 of 2, and once by hand. The control held.

**Why that order breaks no promise.** The winning side is already in force on most nodes, so saving it only brings the directory up to date. Exit code 1 says that `pull` is unfinished, the losing side is kept for the next try, and no revocation waits.
