# P973: a repeat gets 503 while the slave's node runs release 0.3.0

**Closed.** A key that any book shows to be claimed needs no word on its pad.

**Found by** a model testing the fixes to gateways.

**How it showed.** The gateway has been upgraded, and the slave's node has not. The peer sends a collected key again after a restart of the gateway, and gets 503 until that node is upgraded too.

**Cause.** To [compare the bytes](W790.md), `find_pads` asked the slave's node for the pad, which 0.3.0 cannot answer. Each of its rows was doubted as well, since they have no counts of revocations.

**Cost.** Beside such a node, a repeat of a key that has expired uncollected still gets 503, in place of `failed`. Only that node could say that the pad has ended.

**Test.** `a_repeat_of_a_collected_key_needs_no_word_on_its_pad`, in `crates/site/gateway/src/search/mixed.rs`. By hand, with both releases as real processes: 503 before the fix, and `relayed` after it.

**Since 0.4.0.** No later release [runs beside 0.3.0](../decisions/upgrades.md#after-040), so those tests went, with the code that served only for that.
