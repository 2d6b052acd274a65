# A705: a revoked P-256 key works again with its point compressed

**Closed.** A revocation matches every form of an elliptic curve's point (`Certificate::key_ids`), so no stored ID changes. The list of dead keys and the count of approvers use the same.

**Found by** a model testing access.

**How it showed.** After `revoke-cert`, another certificate for the same key still collects keys. After `revoke` and `enrol`, `sign` certifies the revoked holder's key again with exit code 0, and it collects keys.

**Trigger.** One of the two requests is made from a key file that went through `openssl ec -conv_form compressed`. It takes a second signature by the CA, so it is unlikely by accident.

**Promise broken.** CRT14 ("every certificate for that public key") and CRT8.

**Cause.** A key's ID is the digest of its encoding (crates/site/tls/src/certificate.rs:50), whose comment says that the holder cannot vary it. The verifier accepts both forms of an EC point.

**The same mistake elsewhere.** By reading: P-384 and P-521; a revoked CA can be given to `trust-ca` again; one key could be listed as two `operators`.

**Runs.** 3 of 3 for each of the two functions, and once by hand. The controls held twice.

**Test.** `bugs/cases/a705_revoked_key_in_compressed_form.py`.
