# A3482: the Java client judges some rare certificates differently from the Rust one

It is what the fix of [P3062](P3062.md) leaves, and 0.5.0 has it too. Each case needs a certificate that the trusted CA has signed.

**Found by** a model testing the fixes of the clients.

**Promise.** CLI23 and CLI29: all clients take the same servers.

| Certificate | `keybraid key` | Java |
|---|---|---|
| The node's only extended usage is `anyExtendedKeyUsage` | refuses | takes |
| A wildcard covers a host that the CA excludes | refuses | takes |
| The root has `keyCertSign` and no basic constraints | takes | refuses |
| An empty subject, with alternative names that are not critical | takes | refuses |
| The node's only usage is `keyAgreement` | takes | refuses |
| The serial is on the CRL of another CA of the same name | takes | refuses |

The first row had a test. The others were seen once each.

**Cause.** Java leaves these rules to the JDK, whose choices are not those of webpki.

**Fix.** `Chains.java` refuses the first two. The JDK does not show a CA's excluded names, so `Constraints.java` reads them. The four that only Java refuses are [P3680](P3680.md).

**Cost.** A Java program no longer reaches a node with such a certificate, which no other client did.

**Test.** `with_what_only_java_took` in `bugs/cases/p3062_java_and_rust_still_differ.py`. Its first case was an expected failure.
