# A704: `revoke-cert` revokes only the first CA of a file that `trust-ca` took whole

**Found by** a model testing access.

**What happens.** `trust-ca desks.pem` trusts both CAs in the file. `revoke-cert desks.pem` names the first and exits with 0, with no word of the other. A certificate from the second still collects Bob's keys.

**Trigger.** Plain use: a file with two CAs, such as a member's old and new root.

**Promise broken.** OPS2 and CRT14; `docs/certificates.md`: "The CA stays trusted until you give it to `revoke-cert`."

**Cause.** `revoke_certificate` takes the file for one chain, and picks `Certificate::lowest` (crates/operator/cluster/src/deployment/certificates.rs:85). `Trust::named_by` takes every certificate that is not above another.

**The same mistake elsewhere.** By reading: several leaked holders' certificates in one file.

**Fix.** `Certificate::named_in` says what a file names, for both commands, and each is revoked. A file with a holder and a CA that is not above it is refused, since a chain with a missing link would otherwise cost its root.

**Cost.** Such a file must be split.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/a704_revoke_cert_takes_one_of_a_file.py`.
