# S704: a machine whose new key loses a race is shut out

**Closed.** A merge keeps the keys that the losing side approved, and lists them. `pull` can reach such a machine by [S700](S700.md)'s fix.

**Found by** a model testing access.

**How it showed.** East takes its approved new key during a split, and the other side wins. When the split heals, the winning side's nodes and directories refuse east: "its key has not been approved". After every operator has pulled and the merge is approved, no directory can reach it, and its pairs get `peer_unreachable`. Without approvals the same race is settled.

**Trigger.** `approvals = 2`, a split with two operators on each side, and a machine's renewal on the smaller side.

**Promise broken.** OPS34, CRT33 and B7.

**Cause.** The merge notes the loser's key only in `raced`, for revoking it later (crates/operator/cluster/src/deployment/merge.rs:263). `pin_keys` keeps the winner's pins alone (crates/operator/cluster/src/deployment/approvals.rs:100). `merge_cas` handles the same case for a CA.

**The same mistake elsewhere.** S700 and A706. By reading: an application's new key that lost a race.

**Runs.** 3 of 3. The control held twice.

**Test.** `bugs/cases/s704_renewal_loses_a_race_under_approvals.py`.
