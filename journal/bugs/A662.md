# A662: a revoked master's keys can still be collected behind a gateway

**Closed.** A gateway stores each exported ID, with its pair's counts of revocations, before the key leaves, and copies it to a second machine. When either name is revoked, it stores a void of those IDs, the latest first, and repeats it until the peer acknowledges it. `status` warns meanwhile.
A peer's keys are voided backwards in the same way. [No lost disk](A972.md) undoes that. No void of all is sent, since a late copy would end the new holder's keys.

**Found by** a model testing gateways.

**How it showed.** Alice gets a key for Zoe, who is in another network. The operator runs `admin revoke alice`, which exits with 0 and says nothing of gateways. Zoe still collects the key as Alice's, by the code for its whole lifetime. So whoever stole Alice's certificate can stock up on keys, and go on posing as Alice to Zoe after the revocation. With Bob in our own network, the same key gets 400.

**Trigger.** Plain use: two Keybraid networks, and one `revoke`.

**Promise.** docs/operations.md: `revoke` "closes connections, and erases uncollected keys", and "if an application's private key leaks, revoke the name... its earlier certificates and keys stay dead". journal/decisions/gateway.md: revocation and erasure "apply as to any pair". docs/gateways.md does not list this among what rests on the other operator, and here that operator does nothing wrong: it is never told.

**Cause,** at `39c58c8e`. Nothing reacts to a revocation in crates/site/node/src/api/gateway.rs:24-32. The only void that we ever send is for a failed export (crates/site/gateway/src/export.rs:141-150). ETSI GS QKD 020 has a call for this: a void with no IDs and `all_confirmation`. `Void::encode` cannot even send that member (messages.rs: `skip_serializing`).

**The same mistake elsewhere.** Read, not run: revoking our *slave* voids nothing backwards, so a peer goes on giving its master keys that we called `relayed`, such as another Keybraid's ready keys. Likewise for revoking the foreign application.

**Not covered.** Release 0.3.0 stored no exported IDs, so the keys that it exported are left to expire.

**Cost.** A commit to the book in each export, beside the trail's, and one at a second machine that no call waits for. A gateway whose book cannot be read exports nothing. Voids leave at 500 IDs a second.

**Tests.** `a_revoked_masters_keys_end_abroad_whatever_delays_the_void` and the test after it, in `crates/keybraid/tests/processes/gateway/ending.rs`.
