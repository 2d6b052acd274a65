# A1112: a peer gets an answer about another peer's revoked pair

**Known issue.** At a gateway with two peers, either can learn whether a key ID was that of the other's revoked pair, by asking to void it. It must know the ID, and changes nothing.

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** A peer that names [another's application gets 401](../../docs/gateways.md#what-a-peer-sees).

**How it showed.** Zoe's peer sends a key for Alice, who is then revoked. A void at a second peer's port gets 200 and `failed to void` for that ID, and 401 for any other. With no revocation both get 401. So they do in a build from before the fix of [A1014](A1014.md).

**Cause.** `on_void_of_revoked` (`crates/site/gateway/src/serve.rs`) never asks whose the pair was. Read, not run: it does not charge the IDs to `max_keys_per_s` either.

**Fix to try.** Keep the name of a revoked pair's peer for as long as its rows, and compare it. See [W1111](W1111.md).

**Test.** `bugs/cases/a1112_void_for_another_peers_pair.py`.
