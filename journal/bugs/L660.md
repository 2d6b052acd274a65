# L660: after one lost site, a relayed key gets 503 until it expires

**Closed.** A void now [ends the pad](S661.md), so a stale row cannot revive a key. A row is therefore believed once any other machine has it, former holders included, and no answer so far calls it void. Rows of 0.3.0 keep the old rule, since its voids left their pads.

**Found by** a model testing gateways.

**How it showed.** A peer's key has been called `relayed`. The slave's site is lost, and the slave is served at another node. There `dec_keys` for that key gets 503 for as long as the lost site is silent and not retired. A key from our own network, issued at the same time, is served. The 503 ends after twice `key_lifetime_s`, when the key has long expired. In one run by hand, with a lifetime of 40 s, it turned into a final 400 at 91 s.

**Trigger.** One lost site, and one of:
1. `recovery_of_a_slave_at_the_gateway`: the slave lives at the gateway, and its recovery node is not one of the gateway's first two neighbours. No other fault. It gets `peer_unreachable`.
2. `recovery_after_the_gateway_restarted`: the gateway was restarted in order at any time since the key came, and had caught up. `status` was clean. It gets `catching_up`.
3. `evacuation_after_the_gateway_restarted`: the same, with `evacuate --stopped` in place of a recovery node.

**Promise.** docs/recovery.md:3, "every acknowledged key can be collected". docs/gateways.md, "After a restart or a move": while a machine catches up, only *unknown* IDs and voids get 503, and slaves' keys are given out marked. "503 until a second machine confirms" does not cover it: in 2 and 3 the gateway is up and answers, and in 1 two keepers are up with the row `Held`.

**Cause,** at `39c58c8e`.
- 2 and 3: crates/site/gateway/src/holders.rs:98-99. A row is believed if two books have it `Stale`, or if this book has caught up. The new home's row is `Copied`, the gateway's is the only `Stale` one, and the new home cannot catch up while its former home is silent (catch_up.rs:65-68).
- 1: crates/site/node/src/key_service/stand_in.rs:60. Once the slave is served elsewhere, the keepers stop being holders and become `former`. The recovery node copies their rows (`Copied`), and then `gather` (holders.rs:114) asks only itself and the dead gateway.

**The same mistake elsewhere.** Read, not run: any `Copied` row at the home beside one `Stale` row, while any former home or any standby is down. For example the home has lost its disk, the gateway has restarted, and a node where the slave once lived is off.

**Tests.** `bugs/cases/l660_relayed_key_after_a_lost_site.py`.
