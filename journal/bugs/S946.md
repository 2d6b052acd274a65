# S946: `revoke-cert` on a trusted CA's chain with a missing link revokes the root

**Known issue.** If a file for `revoke-cert` has a trusted CA and its root, but not a CA between them, the root is revoked too, with every other CA beneath it.

**Found by** a model testing the clients and connectors.

**Promise.** Revoking a CA shuts out only those beneath it.

**How it showed.** Two issuing CAs were trusted, each with its whole chain. `revoke-cert` took the old one with the root. Bob, whom the new one had certified, could collect no more keys, in 3 of 3 runs. With the whole chain he could, in 2 of 2. A revocation cannot be undone. Release 0.3.0 held.

**Cause.** It is a remainder of [S964](S964.md). `lacks_a_link` in `revoke_certificate` (`crates/operator/cluster/src/deployment/certificates.rs`) passes a CA that is trusted, which is the usual one to revoke. The root then counts as named.

**Fix to try.** Of several CAs, revoke only those that are themselves trusted, and refuse the file otherwise. Also leave out one that the directory's own certificates show to be above another.
