# W1210: `report` counts keys for calls that a gateway refused

**Known issue.** `report` counts a key as issued and collected when a call across a gateway was refused as `peer_unreachable`.

**Found by** a model testing upgrades.

**Promise broken.** "`keys` and `collected` count the keys that the node answered with" (`docs/history.md`).

**Trigger.** The peer's gateway is stopped, or its slave's node. Alice calls 25 times and gets no key. The report adds 25 keys, and exits with 0.

**Cause.** The fix of [W725](W725.md) counts a key as the core answers (`Output::Given`, in `crates/site/node/src/engine/mod.rs`). For a foreign slave, `pass_on` (`crates/site/gateway/src/export.rs`) can still refuse the call after that. The gateway's own collection counts as `collected`.

**Fix to try.** For a pair with a foreign slave, count in `key_service` as the reply leaves, once for each key. That covers a ready key too.
