# A36. `install-cert` revived a certificate that was revoked by a hand edit

- **Found by** a model testing the clients. It is another case of [A30](A30.md).
- **How it showed.** After `"revoked": true` in `applications.jsonl`, `sync` and `enrol`, `install-cert` took the leaked certificate, which got keys again.
- **Cause.** Only `revoke` and `apply` asked the nodes which keys an application calls with, although any command signs a hand edit.
- **Fix.** They are asked whenever the edition that is about to be signed revokes an application. A30's stricter rule on dates refuses the certificate too.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_revocation_by_hand_ends_the_key_that_the_application_calls_with`.
