# L360: a peer's key is not copied again after a move or a lost disk

**Closed.** A book [catches up](../decisions/gateway.md#catching-up) from every other book of its pair, those of former homes too, and denies no key until it has.

**Found by** reading the design. It was never released.

**Cause.** The core restored the pad, but nothing restored the row in `crossings.db`. Only the present homes' books were asked.

**Test.** `a_relayed_key_outlives_a_move_and_then_the_gateways_disk`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`.
