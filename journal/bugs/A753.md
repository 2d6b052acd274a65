# A753: after a CA changes its key, its CRL revokes nothing that the old key signed

**Known issue.** After a CA changes its key, its CRL revokes nothing that the old key signed.

**Found by** a model trying what others' public reports describe.

**What happens.** `trust-ca` takes both of the CA's certificates and its CRL, exits with 0 and says "In force". A certificate on that list still gets keys.

**Trigger.** No fault. An issuing CA gets a new key under the same name and root, and signs its one CRL with that. RFC 5280 allows this (5.1.1.3, 6.3.3).
For such files, `openssl verify -crl_check` refuses the certificate, and with `-extended_crl` calls it revoked.

**Promise.** CRT23 ("A CRL given to `trust-ca` is obeyed"); CRT5.

**Cause.** crates/site/tls/src/crl.rs:61-65 (`revokes`) wants the list signed by the very key that signed the certificate. `serial_name` (23) and `Trust::listed` file each entry under that key alone.

**Elsewhere (read, not run).** A device's or a gateway's `ca` has the same reader.

**Fix to try.** Apply a list to every trusted CA of its issuer's name that has the same root, or is in the same file. Keep CAs that only share a name apart.

**Runs.** 2 of 2. The control, whose list is signed by the old key, holds. A refusal of the file passes.
