# S1294: an upgraded gateway exports nothing while the master's node runs 0.3.0

**Known issue.** Once a gateway is upgraded, every `enc_keys` for a foreign slave gets `peer_unreachable` until the master's node is upgraded too.

**Found by** a model testing the third fixes to gateways.

**Promise broken.** Applications are served while machines are [upgraded one at a time](../../docs/runbooks.md).

**Trigger.** Two networks run release 0.3.0. Our gateway is upgraded, and Alice's node is not. All of her calls fail, with or without a token, also 25 s later, and `status` has no alarm. Once her node is upgraded, all succeed. Inward keys cross throughout. A gateway with a standby does the same once both machines are upgraded.

**Cause.** Release 0.3.0 refuses every `Task::Book` about an outward pair. So the gateway never catches up on that pair, and `consult` (`crates/site/gateway/src/bindings.rs`) fails, in `label` and in `bind_label`. The build before the fix of [K1114](K1114.md) fails too. The search misses it, since its `is_old` machines serve such errands.

**Fix to try.** Take a machine of 0.3.0 for one with an empty book of outward pairs, in `copy_page` and `ask_enough`. Make `is_old` refuse as the release does.

**Test.** `bugs/cases/s1294_upgraded_gateway_exports_nothing.py`, with a stand-in that refuses as 0.3.0 does. With the real release it showed in 4 runs of 4.
