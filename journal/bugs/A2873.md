# A2873: the Java client takes keys from servers whose certificates the Rust client refuses

**Found by** a model testing the operator's tools.

**Promise.** CLI29, CRT22 and CRT5.

**Takes.** A holder of such a certificate, who answers at the node's address.

**Steps.** A mock server gives a key of its own choice. Ask it with Java and with `keybraid key`, on the same file of CAs.

**Expected.** Both refuse.

**Got.** Rust refuses, and Java returns the key, when the certificate:

1. is from a CA that `trust-ca` limited to applications, and that the network's root has signed;
2. is from a CA in the file that the file's own CRL revokes;
3. is under an expired trusted CA;
4. names a host outside the trusted CA's name constraints;
5. names the host only in its common name.

In the first, a department's CA can pose as any node, although `ca.pem` marks it.

**How often.** 3 of 3 each. The control, with good certificates, passes. Once each, Java also took a holder marked as a CA, and CAs limited to client use.

**Cause, read.** `Trust.fromPem` (`java/src/main/java/keybraid/Trust.java`) only leaves marked CAs out of the anchors, so the server can send one as an intermediate. The JDK ignores an anchor's dates and constraints, and falls back to the common name. `Tls.shakeHands` checks CRLs only against what the server sent.

**Fix.** After the JDK's own check, `Chains` looks for a path by the Rust client's rules: up to a trusted CA through no key that is barred from certifying nodes, and on through the file. Each certificate on it must be in date and on no CRL, and each CA's length, usage and name constraints must hold, as must those of its latest renewal. `Hosts` matches only alternative names, and takes a host with an underscore.

**Cost.** Each handshake verifies the path's signatures twice.

**Test.** `crates/client/tests/suite/test_servers.py`, which gives all three clients thirteen good servers and thirteen bad ones.
