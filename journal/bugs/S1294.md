# S1294: an upgraded gateway exports nothing while the master's node runs 0.3.0

**How it showed.** Once a gateway is upgraded, every `enc_keys` for a foreign slave gets `peer_unreachable` until the master's node is upgraded too.

**Found by** a model testing the third fixes to gateways.

**Promise broken.** Applications are served while machines are [upgraded one at a time](../../docs/runbooks.md).

**Trigger.** Two networks run release 0.3.0. Our gateway is upgraded, and Alice's node is not. All of her calls fail, with or without a token, also 25 s later, and `status` has no alarm. Once her node is upgraded, all succeed. Inward keys cross throughout. A gateway with a standby does the same once both machines are upgraded.

**Cause.** Release 0.3.0 refuses every `Task::Book` about an outward pair. So the gateway never catches up on that pair, and `consult` (`crates/site/gateway/src/bindings.rs`) fails, in `label` and in `bind_label`. The build before the fix of [K1114](K1114.md) fails too. The search misses it, since its `is_old` machines serve such errands.

**Fix.** `send_errand` (`errand.rs`) takes that release's refusal to read or bind an outward pair's rows for an empty book that is behind. Later releases word their refusal otherwise, so one whose directory differs is not taken for empty. A key's row or a void still counts only at a machine that stores it.

**Cost.** Until the master's node is upgraded, only the gateway's books have a pair's form of IDs, and one of its machines waits 20 ms for the other. So fewer faults reach the remainder of [K1114](K1114.md), which also needs a changed `version_4_ids`. Nothing was timed.

**Tests.** `bugs/cases/s1294_upgraded_gateway_exports_nothing.py`, and `an_upgraded_gateway_exports_keys_in_one_form` in `search/mixed.rs`. Both have stand-ins that refuse as 0.3.0 does. The fix was also run with the real release, in both orders, with and without standbys.

**Since 0.4.0.** No later release [runs beside 0.3.0](../decisions/upgrades.md#after-040), so those tests went, with the code that served only for that.
