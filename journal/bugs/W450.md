# W450: a peer hears `voided` for a key that the slave has

**Closed.** A book voids nothing while it is [catching up](../decisions/gateway.md#catching-up), and never vouches for a row that it met then.

**Found by** a model [testing gateways](../reviews/gateway.md). It was never released.

**How it showed.** The slave collected a key, and then moved, was recovered elsewhere or lost its disk. The peer sent the key again, which put a fresh row in the new book, and voided it. No book knew of the claim.

**Test.** `a_repeat_does_not_make_a_collected_key_voidable`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`.
