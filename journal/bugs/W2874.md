# W2874: `sync` silently undoes a renewal on the machine, if the new certificate ends sooner

**Found by** a model testing the operator's tools.

**Promise.** CRT15.

**Takes.** Plain use, such as a change to certificates of 90 days. The first ones last 825.

**Steps.** Follow `docs/certificates.md#renew-and-revoke`. Replace `node.pem` on the machine with a certificate for the same key that lasts 90 days. Send SIGHUP, and see that the node shows it. Run `admin sync`.

**Expected.** The directory takes the new certificate.

**Got.** `sync` exits with 0, and prints only `In force on 5 of 5 processes.` The node shows the old certificate again.

**How often.** 3 of 3. The control, whose new certificate lasts 900 days, passes.

**Cause, traced.** For the same key, `was_renewed_in_place` (`crates/operator/cluster/src/inventory.rs`) takes the certificate that ends later for the newer. So `take_renewals` skips it, and `own_files` (`sync.rs`) sends the directory's.

By reading, every other change sends it too. A certificate that was reissued to add a host's name would lose that name.

**Fix.** For the same key, a certificate that the directory has never seen is the newer if it ends later, or began no earlier.

**Test.** `bugs/cases/w2874_sync_undoes_a_shorter_renewal.py`.
