# S964: `revoke-cert` on a CA's chain with a missing link revokes the root

**Fixed.** A file of several CAs is refused if one is not trusted and its chain stops short of a root, so such a file must be split. Its script in `bugs/cases` is the test.

**Found by** a model testing the certificates' fixes.

**Promise.** Revoking a CA shuts out only those beneath it. [A704](A704.md) means a missing link not to cost a chain its root.

**How it showed.** Bob, whom the root had certified, could collect no more keys, in 2 of 2 runs. The whole chain held, and so did release 0.3.0.

**Cause.** A704's fix. `revoke_certificate` (`crates/operator/cluster/src/deployment/certificates.rs`) refuses a broken chain only if it begins with a holder.

**Fix to try.** Refuse a file that names several CAs if one is neither self-signed nor trusted, and its issuer is absent.
