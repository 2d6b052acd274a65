# K2503: `revoke` does not erase uncollected keys within a lost site

**Found by** a model testing the core.

**Promise broken.** CRT7: `revoke` erases an application's uncollected keys. Every node has heard here. Also in 0.4.0.

**Takes** one lost site.

**Steps.** Alice and Anna are at `west`, with recovery node `east`. Alice takes 6 keys for Anna. Kill `west`, wait for `recovered`, evacuate it and retire it. Then revoke Alice, which exits with 0.

**Expected** the wraps and pads to go. **Got:** 40 s later, `retire-node` of a keeper is refused, since it "has the only copy of the pads" of those keys. In three more runs, revoking master or slave, `/admin/v1/holdings` was unchanged after 67 s: 6 wraps at `east`, and 6 pads at each keeper. Those are the parts from which `east` rebuilds the keys. I did not show that anyone can collect them.

**How often.** 3 of 3. Revoked before the loss, 0 of 3.

**Cause,** by reading. Nothing in `stock/deeds/estates.rs` or `expire_salvage` (`stock/moved/salvage.rs`) compares a deed's `revoked` with the revocations in force. A deed ends only on its holders' word. The keepers keep their pads, and the site that would finish them is gone.

**Fix.** `Issued::is_revoked` is asked of every record: a ledger's key, an estate's deed and a keeper's deposit. A new revocation starts the estate's review, which ends such deeds. A keeper erases a pad whose deposit is revoked, so it needs no word from the site or a recovery node. It leaves that to a site that is reporting endings: when both erased a backlog at once, other pairs were refused as `overloaded`. A guest, and a wrap that was handed on, go too.

**Cost.** In a network that has had a revocation, a keeper's sweep decodes each deposit. A keeper that never got its deposit keeps its pad, which then opens nothing, until it expires.

**Test.** `a_revocation_erases_a_lost_sites_wraps_and_pads` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
