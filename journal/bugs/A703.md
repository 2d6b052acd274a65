# A703: name constraints that come with a CA's renewal are ignored

**Found by** a model testing access.

**What happens.** `trust-ca` takes a member's renewed CA, now constrained to `a.example`, and exits with 0. A new certificate from that CA for `desk.b.example` collects that desk's keys. `admin certs` lists only the new CA certificate. The old one cannot be taken out by a command, since `revoke-cert` goes by the key.

**Trigger.** Plain use: a trusted CA is renewed with the same key and narrower constraints, and given to `trust-ca`, as `docs/certificates.md#your-own-ca` says. That is the natural way to constrain a CA whose certificates are in use.

**Promise broken.** CRT24 and OPS2.

**Cause.** `Trust::and` keeps both certificates as anchors (crates/site/tls/src/trust.rs:263). The older comes first, so the path ends there, and `check_id` applies only the constraints of that line (crates/site/tls/src/validate.rs:49). `latest_certificates` hides it (trust.rs:185).

**The same mistake elsewhere.** By reading: a renewal's shorter path length, narrower key usage or new parent is ignored too, and so for `add-ca`.

**Fix.** Each path is also checked with every CA's certificate replaced by the one given last for its key. That covers name constraints, path length and key usage, for `add-ca` too, and for a `ca.pem` that already has both.

**Rejected.** Dropping the old certificate would shut out holders that name it by serial number, and would mend no existing network.

**Cost.** A handshake under a renewed CA checks its path up to three times, but for the signatures. The old certificate's parent is still revocable and still binds.

**Runs.** 3 of 3, and once by hand. The control held twice.

**Test.** `bugs/cases/a703_renewed_ca_keeps_its_old_freedom.py`.
