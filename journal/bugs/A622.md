# A622: a revoked master's keys stay good behind a gateway

The same bug as [A662](A662.md), whose page says where it stands.

**Found by** a model checking a record of clients' calls.

**What happens.** Alice takes a key for Zoe, who lives in another Keybraid network. `revoke alice` exits with 0 and warns of nothing, and she is enrolled again. Zoe still collects the key 10 s later, as a key of Alice's. By the code she can for its whole lifetime.
So a thief with Alice's certificate can stock up on keys, and pass for her with foreign partners for an hour after the revocation. The quota at home is no bound, since the gateway has collected each key; the peer's is.

**Trigger.** Plain use: no fault.

**Promises broken.** CRT7 ("erases its uncollected keys") and CRT8 ("its earlier certificates and keys stay dead"). `journal/decisions/gateway.md:8` says that revocation applies "as to any pair".
It can be argued that the peer's nodes have not "heard" of the revocation. But nothing ever tells them, and `docs/gateways.md` neither lists this among what rests on the other operator, nor tells the operator to ask that one to revoke the name.

**Cause.** The gateway sends a void only for an export that failed (`crates/site/gateway/src/export.rs:141-149`). On a change of configuration it only copies books (`crates/site/node/src/api/gateway.rs`, `start_gateway`). The receiving side already takes a void of all of a pair's keys (`holders.rs`, `void_inward`).

**The same mistake elsewhere.** By the code: revoking the foreign *slave's* name in the master's network leaves its keys good too. L621 is the missing void in the other direction.

**Fix to try.** Store, for each outward pair, the revocation counts for which the peer has acknowledged a void of all. While they are behind, send that void, and export no key of the pair, so that it cannot catch the new holder's. Show a void that is still owed in `status`. Say in the manual that a peer which ignores it keeps the keys.

**Runs.** 3 of 3. The control, with the slave in the master's own network, held. The recorder found it first: 136 such collections in one run of `gateways-twins`.
