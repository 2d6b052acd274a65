# S1480: 600 trusted CAs ended every TLS handshake, and 300 shut out Java

**Found by** a model testing release 0.4.0.

**How it showed.** `trust-ca` took a file of 600 CAs and exited with 0. No application, operator or node could then connect to any node.

**Cause.** Each request for a certificate named every trusted CA. TLS gives that list a 16-bit length, and Java reads no handshake message over 32 KiB.

**Fix.** The nodes' own port names no CA. The others name none once the names pass 15,000 bytes, which keeps the request in one TLS record (`Trust::hints`).

**What lost.** Naming as many as fit: Java and Go show no certificate whose CA is missing from a list, but take an empty list for any CA.

**Cost.** Past that size, a caller with several certificates must choose one itself.

**Test.** The one marked S1480 in `crates/site/tls/tests/handshakes.rs`.
