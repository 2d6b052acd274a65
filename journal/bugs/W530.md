# W530: `voided` for a key that a second copy of a machine gave out

**Closed.** A book claims by itself only the rows that its own run was sent. Any other row needs a second book, even after [catching up](../decisions/gateway.md#catching-up).

**Found by** a model in the last check of release 0.3.0, in two of its first three runs with a gateway and copied machines. It was never released.

**How it showed.** A copy of the slave's machine caught up, took over from the paused original, and gave out a key from its own book. The peer's void went to the original, which had seen no claim.

**Cost.** A peer's key from before the last start of the slave's machine, or from before a move, gets 503 until another book that holds it answers.

**Test.** `a_key_that_a_second_copy_gave_out_is_not_called_voided`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`.
