# W701: `sync` exits with 0 while a machine lacks one operator's revocation

**Closed.** `sync` sends each machine the single operators' revocations that it lacks, and counts it as not updated otherwise.

**Found by** a model testing access.

**How it showed.** `revoke carol` exits with 1, since her site is cut off. Once the operator can reach it again, `sync` says "In force on 4 of 4 processes" and exits with 0. Carol then collects a key there. Without approvals, the same `sync` shuts her out.

**Trigger.** `approvals = 2`, and a cut that heals for the operator before it does for the nodes.

**Promise broken.** OPS2, OPS3 and CRT7.

**Cause.** `sync` leaves such revocations out, so as to need no approval (crates/keybraid/src/commands/admin/change.rs:204). Its survey has them in `revoked_alone`, but nothing sends them or checks who has them.

**The same mistake elsewhere.** By reading: `pull` and `approve` report success in the same state.

**Runs.** 3 of 3. The control held twice.

**Test.** `bugs/cases/w701_sync_leaves_out_a_lone_revocation.py`.
