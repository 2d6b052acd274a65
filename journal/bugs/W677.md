# W677: a master can get a key that a revocation abroad has ended, until the peer's void arrives

**Limit of the design.** A master can get a ready key that a revocation abroad has ended, until the peer's void arrives. That takes as long as the two gateways are cut off, up to five minutes.

**Found by** a model testing gateways.

**How it showed.** `enc_keys` gets 200. The slave asks at once, and gets a final 400. The key was dead before it was given out, and both networks are unchanged Keybraids.

**Trigger.** One slow answer leaves a ready key, and a later slow answer, within five minutes by default, takes it. Between them:
1. `with_a_shorter_lifetime_abroad`: the far network's `key_lifetime_s` runs out. That needs it to be under a twelfth of ours: under 300 s against our default.
2. `with_a_revocation_abroad`: the far operator revokes the slave and enrols it again.

**Promise.** The brief: both ends get the key, or neither. docs/gateways.md excuses a peer's "voiding or expiring an *issued* key". This one had not been issued, and nothing tells the two operators that their lifetimes must fit each other. docs/configuration.md says that the master's node decides.

**Cause,** at `39c58c8e`. crates/site/gateway/src/ready.rs:193-194 keeps a ready key for a twelfth of *our* lifetime, and knows nothing of the peer's. As a peer, Keybraid never voids backwards, at expiry or at a revocation, although that is the only thing that clears a shelf (serve.rs:197-203).

**The same mistake elsewhere.** A662 and W663 are the other faces of a revocation that does not cross.

**Fix.** A Keybraid whose lifetime is not an hour states it in each `relayed`, and a key stays ready for a twelfth of the shorter lifetime. A revocation [voids backwards](A662.md), which takes those keys off the shelf.

**Not tried.** Demanding a fresh answer from the peer would close the rest, but would [starve](S675.md) every pair of a slow one. Within 200 ms a slow peer and a cut-off one look the same, so this is [A788](A788.md) across a gateway.
Polling the peer while keys are ready would shorten the five minutes to seconds for a full cut. It would miss a far gateway that is cut off from its own network.

**Tests.** `bugs/cases/w677_ready_key_is_dead_abroad.py`.
