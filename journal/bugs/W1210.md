# W1210: `report` counts keys for calls that a gateway refused

**Found by** a model testing upgrades.

**Promise broken.** "`keys` and `collected` count the keys that the node answered with" (`docs/history.md`).

**Trigger.** The peer's gateway is stopped, or its slave's node. Alice calls 25 times and gets no key. The report adds 25 keys, and exits with 0.

**Cause.** The fix of [W725](W725.md) counts a key as the core answers (`Output::Given`, in `crates/site/node/src/engine/mod.rs`). For a foreign slave, `pass_on` (`crates/site/gateway/src/export.rs`) can still refuse the call after that. The gateway's own collection counts as `collected`.

**Fix.** For a pair with a foreign slave, the history ignores the core's counts. The machine that answers the master counts each key as issued and collected, once the peer has relayed it. It remembers for three minutes which keys it has sent under a token, so that a retry adds none.

**Test.** `bugs/cases/w1210_report_counts_keys_that_a_gateway_refused.py`.

**Cost.** One look-up in the directory for each key, outside the engine, and that memory. It was not timed. While the gateway's node and the master's run different releases, `collected` is counted twice or not at all.
[W1264](W1264.md) has what is left.

**Since then.** [One rule](../decisions/counting-keys.md) has replaced this way of counting.
