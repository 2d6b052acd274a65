# A24. Earlier nodes ignored a CRL and a CA's limits in silence

- **Found by** a model testing the operator's tools.
- **How it showed.** `trust-ca` exited with 0 while nodes of `7c3bf81` let in a certificate that the CRL listed, and an operator from a CA for applications.
- **Cause.** Both travel in `ca.pem`, where those nodes skip them, and the edition's format had not risen.
- **Fix.** An edition with a CRL, a limited CA or a revoked auditor has format 2, which earlier nodes refuse, so the command exits with 1. Any other keeps format 1, so that a revocation still reaches them. The version is now 0.2.0.
- **Cost.** A network with such a CA takes no change until its nodes are upgraded.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `an_edition_that_limits_a_ca_has_a_format_that_earlier_nodes_refuse`.
