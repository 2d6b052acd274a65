# A3482: the Java client judges some rare certificates differently from the Rust one

**Known issue.** It is what the fix of [P3062](P3062.md) leaves, and 0.5.0 has it too. Each case needs a certificate that the trusted CA has signed.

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

The test has the first row. The others were seen once each.

**Cause.** Java leaves these rules to the JDK, whose choices are not those of webpki.

**A fix to try.** Check the first two in `java/src/main/java/keybraid/Chains.java`. The JDK refuses the rest before that is asked.

**Test.** `with_any_extended_usage` in `bugs/cases/p3062_java_and_rust_still_differ.py`.
