# A934: `revoke` before `pull` spares a name that was enrolled again

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `revoke` closes an application's connections (`docs/operations.md#applications`). It works even before `pull` under approvals (`docs/approvals.md`), and goes ahead during a race (`docs/operations.md#several-operators`).

**How it showed.** Carol was revoked and enrolled again, as the manual advises after a leak. A directory that had only the first of those ran `revoke carol`. It printed "In force on 4 of 4 processes", and exited with 1 only because it might not know every machine. `pull` and `sync` exited with 0, and Carol still got keys. The control, which pulls first, held. So did a directory that had missed both changes.

**Cause.** `make_in` (`crates/keybraid/src/commands/admin/batch.rs`) takes it that nothing which a directory has missed can make a revocation wrong. But `Deployment::revoke` changes nothing for a name that the directory has as revoked. So `record_revoked_applications` draws no new mark, and `revoke_alone` repeats the old revocation, which spares the new holder.

**Fix.** Unless every machine has answered and shown nothing new, `revoke` of a name that is revoked here draws a new mark (`revoke_unknown_holders`). That also covers `--offline`, deltas, and an enrolment that only silent machines have.

**Cost.** Repeating `revoke` while a machine is down makes a new edition each time. No change takes in over 64 marks of one name, so none is drawn while 32 are waiting.

**Tests.** The three functions of `bugs/cases/a934_revocation_from_a_stale_directory.py`.
