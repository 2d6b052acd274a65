# P3062: under a CA with name constraints, the Java client refuses good certificates that 0.5.0 took

**Found by** a model testing the fixes of the clients, the proxy and pods.

**Promise.** CLI23 and CLI29, and A2873's fix: all clients take the same servers.

**Takes.** Plain use, with a CA that is kept to some hosts. Every call of a Java application then fails with `NoAnswerException`.

**Steps.** A mock node has each certificate below. Ask it with Java and with `keybraid key`.

| Certificate | `keybraid key` | Java | Java of 0.5.0 |
|---|---|---|---|
| CA kept to a domain. The node has a wildcard in it and an address, and is called by the address. | takes | **refuses** | takes |
| The same CA. One of the node's names has an underscore, and it is called by another. | takes | **refuses** | takes |
| The same CA, and the node is called by the name with the underscore | takes | refuses | refuses |
| The root has an unknown critical extension | refuses | **takes** | takes |

The script has rows 1, 2 and 4. Its control leaves out the wildcard, the underscore and the extension, and holds.

Seen once each, and the same in 0.5.0: Java takes a node whose only extended usage is `anyExtendedKeyUsage`, and a wildcard that covers an excluded host. It refuses a root with `keyCertSign` and no basic constraints (although `Chains` has a rule for it), an empty subject with alternative names that are not critical, a node with only `keyAgreement`, and a serial that is on the CRL of another CA of the same name. About 65 other cases agreed.

**Cause, traced by the messages.** `Chains.namesOf` (`java/src/main/java/keybraid/Chains.java`) puts the called host in place of every wildcard, even if that is an address, which is then judged as a DNS name. It gives the names to `X509CertSelector`, whose parser refuses an underscore. `checkTerms` does not look at critical extensions, and the JDK never does so for an anchor.

**Fix.** DNS names go to the JDK's selector encoded, so it takes a wildcard and an underscore. The called host is added only if it is a name. An unknown critical extension is refused anywhere on the path.

**Left.** The rare differences under "Seen once each", which 0.5.0 has too. They are [A3482](A3482.md).

**Test.** `bugs/cases/p3062_java_and_rust_still_differ.py`.
