# S946: `revoke-cert` on a trusted CA's chain with a missing link revokes the root

**Closed.** `revoke-cert` leaves out a CA that the directory's own certificates show to be above another, and passes a missing link only if every named CA is trusted.

**Found by** a model testing the clients and connectors.

**Promise.** Revoking a CA shuts out only those beneath it.

**How it showed.** Two issuing CAs were trusted, each with its whole chain. `revoke-cert` took the old one with the root. Bob, whom the new one had certified, could collect no more keys, in 3 of 3 runs. With the whole chain he could, in 2 of 2. A revocation cannot be undone. Release 0.3.0 held.

**Cause.** It is a remainder of [S964](S964.md). `lacks_a_link` in `revoke_certificate` (`crates/operator/cluster/src/deployment/certificates.rs`) passes a CA that is trusted, which is the usual one to revoke. The root then counts as named.

**Test.** `bugs/cases/s946_trusted_ca_takes_its_root.py`.
