# A753: after a CA changes its key, its CRL revokes nothing that the old key signed

**Closed.** A CRL speaks for every certificate of its issuer's name under the same root (`RevocationList::speaks_for`).

**Found by** a model trying what others' public reports describe.

**How it showed.** `trust-ca` takes both of the CA's certificates and its CRL, exits with 0 and says "In force". A certificate on that list still gets keys.

**Trigger.** No fault. An issuing CA gets a new key under the same name and root, and signs its one CRL with that. RFC 5280 allows this (5.1.1.3, 6.3.3).
For such files, `openssl verify -crl_check` refuses the certificate, and with `-extended_crl` calls it revoked.

**Promise.** CRT23 ("A CRL given to `trust-ca` is obeyed"); CRT5.

**Cause.** crates/site/tls/src/crl.rs:61-65 (`revokes`) wants the list signed by the very key that signed the certificate. `serial_name` (23) and `Trust::listed` file each entry under that key alone.

**Elsewhere (read, not run).** A device's or a gateway's `ca` has the same reader.

**Runs.** 2 of 2. The control, whose list is signed by the old key, holds. A refusal of the file passes.

**Test.** `bugs/cases/a753_crl_after_a_ca_changes_its_key.py`.
