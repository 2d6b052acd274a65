# W451: a voided key is delivered after a move and an old disk

**Closed.** A book learns former homes' voids by [catching up](../decisions/gateway.md#catching-up).

**Found by** a model [testing gateways](../reviews/gateway.md). It was never released.

**How it showed.** A void succeeded, the slave moved, and the gateway came back with an earlier disk. Its stale row was the only one that the new home could find, and was believed.

**Test.** `a_void_outlives_a_move_and_an_old_disk_at_the_gateway`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`.
