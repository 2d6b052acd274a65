# L700: no backup can be restored under approvals

**Closed.** `restore` completes the bundles from the last signed edition (`Deployment::complete`), and stages and signs nothing.

**Found by** a model testing access.

**How it showed.** `backup` exits with 0. `restore` of that file exits with 2 and leaves no directory. It says to `approve` a proposal in `restoring.tmp`, which it has just deleted.

**Trigger.** Plain use: `approvals = 2`, then `backup` and `restore`. No fault.

**Promise broken.** OPS25, `docs/operations.md#back-up-and-restore`.

**Cause.** `restore` calls `expect_empty_disks` and then `save` (crates/operator/cluster/src/backup.rs:112). `pin_keys` takes every machine in `new_disks` for one that has yet to make its key, and drops its pin (crates/operator/cluster/src/deployment/approvals.rs:83). So the map differs, and `commit` fails with a proposal. That proposal would unpin every machine.

**The same mistake elsewhere.** By reading: `restore` would also fail whenever `save` signs afresh, as when a signer of the last edition has expired, or the backup has an `aside.json`. Once mended, it would write a `storage.key` for each machine, which the rule forbids in a directory.

**Runs.** 4 of 4, and once by hand. The control held twice.

**Test.** `bugs/cases/l700_restore_under_approvals.py`.
