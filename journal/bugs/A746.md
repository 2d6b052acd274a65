# A746: `trust-ca` silently drops a part of a joined file, so a revoked certificate gets keys

**Found by** a model trying what others' public reports describe.

**What happens.** After the manual's own recipe, `cat desks.pem desks.crl > both.pem` and `trust-ca both.pem`, the command exits with 0 and says "In force". The revoked certificate still gets keys.

**Trigger.** No fault. Any of:

1. The CRL is in DER. That is what a `.crl` file from a distribution point is (RFC 5280, 4.2.1.13).
2. The CA's file has no last newline, as Vault gives it. The CRL in PEM then begins on the certificate's last line.
3. A chain is joined in that way, with the root first. The intermediate is dropped, so the **root** is trusted, and a certificate from any other CA under it gets the application's keys.

**Promise.** CRT23 ("A CRL given to `trust-ca` is obeyed"); CRT5 (a certificate that is revoked, or "from a CA beside the one named", is refused); OPS2.

**Cause.** crates/site/tls/src/formats.rs:21-26 looks for DER only at the start of a file, and takes the rest for text between blocks. rustls's PEM reader (crl.rs:45, certificate.rs:93) takes any line that *starts* with the end marker, drops the rest of it, and passes over the next block as a comment.

**Elsewhere.** Every PEM file has this reader: `add-ca`, `--ca-cert`, a device's `ca` with its list, a gateway's `ca`, `peer_ca` (read, not run). And `revoke-cert` on a file of two holders' certificates revokes the first alone, with exit 0 (run once).

**Fix.** `joined.rs` puts each block on its own lines, so a file with no last newline reads like a clean one. A command refuses a part that is DER, UTF-16, bare base64 or a block of another kind, and says how to convert it.
A stored CA file is mended only for its CRLs, which can only shut out. Its hidden CAs stay untrusted.

**Cost.** A CA file of a device, a gateway or a client that has a part in DER or UTF-16 is now refused at the start.

**Test.** `bugs/cases/a746_joined_file_loses_a_part.py`. The `ca_file` fuzz target reaches the new reader.

**Runs.** 3 of 3 for each of the three functions. The controls hold. A refusal of the file passes.
