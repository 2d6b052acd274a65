# L360: a peer's key is not copied again after a move or a lost disk

**Known issue.** An uncollected key from another operator is stored at the gateway and at the slave's node. After a move or a lost disk at one, the other has the only copy, and a second such event loses the key. Let slaves collect before you move them.

**Found by** reading the [design](../decisions/gateway.md).

**Cause.** The core restores the pad, but nothing restores the row in `crossings.db`. Only the present homes' books are asked.

**Fix to try.** Have a machine that gains a pair, or starts with a new disk, copy the pair's unclaimed rows from the other holders.

**Test.** `a_relayed_key_outlives_a_move_and_then_the_gateways_disk`, in `crates/keybraid/tests/processes/gateway/inward.rs`.
