# A662: a revoked master's keys can still be collected behind a gateway

**Known issue.** A revoked master's keys can still be collected behind a gateway.

**Found by** a model testing gateways.

**What happens.** Alice gets a key for Zoe, who is in another network. The operator runs `admin revoke alice`, which exits with 0 and says nothing of gateways. Zoe still collects the key as Alice's, by the code for its whole lifetime. So whoever stole Alice's certificate can stock up on keys, and go on posing as Alice to Zoe after the revocation. With Bob in our own network, the same key gets 400.

**Trigger.** Plain use: two Keybraid networks, and one `revoke`.

**Promise.** docs/operations.md: `revoke` "closes connections, and erases uncollected keys", and "if an application's private key leaks, revoke the name... its earlier certificates and keys stay dead". journal/decisions/gateway.md: revocation and erasure "apply as to any pair". docs/gateways.md does not list this among what rests on the other operator, and here that operator does nothing wrong: it is never told.

**Cause.** Nothing reacts to a revocation in crates/site/node/src/api/gateway.rs:24-32. The only void that we ever send is for a failed export (crates/site/gateway/src/export.rs:141-150). ETSI GS QKD 020 has a call for this: a void with no IDs and `all_confirmation`. `Void::encode` cannot even send that member (messages.rs: `skip_serializing`).

**The same mistake elsewhere.** Read, not run: revoking our *slave* voids nothing backwards, so a peer goes on giving its master keys that we called `relayed`, such as another Keybraid's ready keys. Likewise for revoking the foreign application.

**Fix to try.** When a pair's count of revocations rises, the gateway sends a void of all for both directions, stores that it owes one until it is acknowledged, and passes on no key of the name's new holder before then. `status` shows one that is owed. At the least, `revoke` and the manual must say that keys abroad live on.

**Runs.** `bugs/cases/a662_revoked_masters_keys_live_on_abroad.py`, on release programs of 39c58c8e. `after_a_revocation` showed it in 2 of 2, and its control held in 1 of 1.
