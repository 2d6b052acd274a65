# A1112: a peer gets an answer about another peer's revoked pair

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** A peer that names [another's application gets 401](../../docs/gateways.md#what-a-peer-sees).

**How it showed.** Zoe's peer sends a key for Alice, who is then revoked. A void at a second peer's port gets 200 and `failed to void` for that ID, and 401 for any other. With no revocation both get 401. So they do in a build from before the fix of [A1014](A1014.md).

**Cause.** `on_void_of_revoked` (`crates/site/gateway/src/serve.rs`) never asks whose the pair was. Read, not run: it does not charge the IDs to `max_keys_per_s` either.

**Fix.** The directory says whose a revoked pair was (`behind_until_revoked`, in `crates/site/config/src/index.rs`), and the IDs play no part. Such a void is charged like any other.

**Cost.** By voiding for an application of its own, a peer can learn that a name of ours is revoked. It cannot learn which are enrolled.

**Test.** `bugs/cases/a1112_void_for_another_peers_pair.py`.
