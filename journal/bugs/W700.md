# W700: `admin certs` never sees an application's certificate that was installed under approvals

**Closed.** Under approvals an edition's records carry applications' and auditors' certificates, so `approve` and `pull` put them in every directory.

**Found by** a model testing access.

**How it showed.** Bob is given a certificate that ends in an hour, and `certs` exits with 0 for proposer and approver. Or his due one is renewed, and `certs` goes on exiting with 1. An application that was enrolled under the rule is not listed at all.

**Trigger.** Plain use: `approvals = 2`, and `install-cert` or `sign` for an application.

**Promise broken.** CRT12.

**Cause.** The proposer saves nothing, and a proposal has only the shared files and records. Those leave out applications' and auditors' certificates (crates/operator/cluster/src/deployment/records.rs:28). `standings` reads the file from before the rule (crates/operator/cluster/src/deployment/certificates.rs:197).

**The same mistake elsewhere.** A701. By reading: `drop-old-cas` refuses for good on the same stale files, even with `--yes` (crates/operator/cluster/src/deployment/authorities.rs:172).

**Runs.** 4 of 4 for each of the two functions. The controls held twice.

**Test.** `bugs/cases/w700_certs_under_approvals.py`.

**Cost.** About 700 bytes in the records for each application.
