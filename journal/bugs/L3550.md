# L3550: a revoked slave's `delivered` is not copied again after a lost disk

If a slave is revoked, its node and that node's recorder can take its `delivered` entries by losing a disk each, however far apart.

**Found by** a model testing the fix of [L2311](L2311.md), on 9e154a56. Release 0.5.0 copies nothing again.

**Promise broken.** `docs/storage.md#the-audit-trail`: `issued` and `delivered` "outlive any number of disks that are lost one at a time". The log also says that the trail has been compared.

**Steps.** Bob collects a key at `east`. Revoke him. Start `east` on an empty disk, and wait for `the audit trail has been compared`. Do the same at its recorder.

**Expected** the entry on two disks. **Got** it on none.

**How often.** 2 of 2. **Controls:** it holds if Bob is not revoked, and if he had moved before that.

**Cause.** A copy does not say which node it came from. `may_have_recorded` in `recopy/giving.rs` goes by the slave's enrolment or its moves, and a revoked slave that never moved has neither. By reading, one that is enrolled again at another node fares the same.

**Fix.** It goes by the name's last home, which the directory keeps for a revoked name too. Enrolling it again elsewhere adds that home to its stays.

**Cost.** None.

**Test.** `a_revoked_slaves_entry_is_copied_again` in `crates/keybraid/tests/processes/audit/lost_disks.rs`. It replaces the script.
