# K2503: `revoke` does not erase uncollected keys within a lost site

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** CRT7: `revoke` erases an application's uncollected keys. Every node has heard here. Also in 0.4.0.

**Takes** one lost site.

**Steps.** Alice and Anna are at `west`, with recovery node `east`. Alice takes 6 keys for Anna. Kill `west`, wait for `recovered`, evacuate it and retire it. Then revoke Alice, which exits with 0.

**Expected** the wraps and pads to go. **Got:** 40 s later, `retire-node` of a keeper is refused, since it "has the only copy of the pads" of those keys. In three more runs, revoking master or slave, `/admin/v1/holdings` was unchanged after 67 s: 6 wraps at `east`, and 6 pads at each keeper. Those are the parts from which `east` rebuilds the keys. I did not show that anyone can collect them.

**How often.** 3 of 3. Revoked before the loss, 0 of 3.

**Cause,** by reading. Nothing in `stock/deeds/estates.rs` or `expire_salvage` (`stock/moved/salvage.rs`) compares a deed's `revoked` with the revocations in force. A deed ends only on its holders' word. The keepers keep their pads, and the site that would finish them is gone.

**Fix.** On a new revocation, end each estate deed of that application, and tell its keepers to finish the pads.

**Elsewhere,** not run: a handed-on `Heirloom` at a moved slave's home, and a site that is only down.

**Test.** `bugs/cases/k2503_revocation_leaves_a_lost_sites_keys.py`.
