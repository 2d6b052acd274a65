# W33: two slips at the clients

**Found by** a model testing the clients and connectors.

**How it showed.** `settlement-receiver` exited when its node was down for 7 s. And a certificate with a critical `certificatePolicies` or `nsCertType` was refused, although the manual's test accepts it.

**Cause.** The receiver gave up at the client's deadline. The path library refuses any critical extension that it does not enforce.

**Fix.** Both ends of the stream wait for a key. Refusing an extension that the node does not enforce is safe, so the manual now lists it.

**Test.** `the_settlement_receiver_waits_for_its_node` in `crates/keybraid/tests/processes/clients.rs`.
