# A30. `install-cert` revived a revoked certificate of an application's own CA

- **Found by** a model testing the fixes to revocation. It is another case of [A16](A16.md).
- **How it showed.** After `revoke` and `enrol`, `install-cert` took the revoked certificate, which got keys again.
- **Cause.** Under `trust-ca` a certificate works without being installed, so the directory had no record of its key.
- **Fix.** `revoke` and `apply` ask the nodes which keys the application calls with, and record those. They record the time too, and `install-cert` refuses a certificate that dates from before it. A first fix allowed 25 hours for CAs that backdate, which let in any young certificate that no node had reported. Now only a key that the directory has asked for or noted since is exempt, or `--force`.
- **Cost.** One more request to each machine that answers, before a revocation is sent. A spare certificate from before the revocation is refused. So is a new one for the holder's own key, for as long after the revocation as its CA backdates, short of `--force`.
- **No fix is possible** for a new certificate on an old key that neither the directory nor a node has seen: it is the same bytes as one on a new key.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_revoked_certificate_that_was_never_installed_cannot_be_installed`, `a_certificate_from_just_before_a_revocation_is_installed_only_on_the_operators_word`.
