# P3680: the Java client refuses some rare certificates that the Rust one takes

**Known issue.** It is what the fix of [A3482](A3482.md) leaves, and 0.5.0 has it too. Java trusts nothing more than Rust does.

**Found by** a model testing the fixes of the clients.

**Promise.** CLI23 and CLI29: all clients take the same servers.

**Takes** a root with `keyCertSign` and no basic constraints, an empty subject with alternative names that are not critical, a node whose only usage is `keyAgreement`, or a serial that is on the CRL of another CA of the same name.

**Cause.** The JDK refuses these before `Chains.java` is asked. RFC 5280 or RFC 8446 forbids the first three. Refusing them in Rust too would stop programs that work, and taking them in Java would mean doing without the JDK's checks. Neither was attempted.

**Test.** `with_only_key_agreement` in `bugs/cases/p3062_java_and_rust_still_differ.py`.
