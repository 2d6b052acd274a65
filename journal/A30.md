# A30. `install-cert` revived a revoked certificate of an application's own CA

- **Found by** a model testing the fixes to revocation. It is another case of [A16](A16.md).
- **How it showed.** After `revoke` and `enrol`, `install-cert` took the revoked certificate, which got keys again.
- **Cause.** Under `trust-ca` a certificate works without being installed, so the directory had no record of its key.
- **Fix.** `revoke` and `apply` ask the nodes which keys the application calls with, and record those. They record the time too, and `install-cert` refuses a certificate that dates from before it, less 25 hours for CAs that backdate.
- **Cost.** One more request to each machine that answers, before a revocation is sent. A spare certificate from before the revocation is refused. A key that no node reports (after `--offline`, a restart, or a later call with another key) is still taken in a certificate younger than that margin.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_revoked_certificate_that_was_never_installed_cannot_be_installed`.
