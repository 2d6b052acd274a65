# W530: `voided` for a key that a second copy of a machine gave out

**Closed.** A book gives out by itself only the rows that another machine sent to its present run, since a void will reach that run too. Any other row needs a second book, even after [catching up](../decisions/gateway.md#catching-up).

**Found by** a model in the last check of release 0.3.0, in two of its first three runs with a gateway and copied machines. It was never released.

**How it showed.** A copy of the slave's machine caught up, took over from the paused original, and gave out a key from its own book. The peer's void went to the original, which had seen no claim.
The first fix still trusted rows that a gateway had taken in itself. A copy of its standby took a key in and gave it out, the peer's repeat brought that key to the original, and its void succeeded.

**Cost.** A peer's key gets 503 until a second book answers, if its slave lives at the gateway, or the key is from before a move or the machine's last start.

**Tests.** `a_key_that_a_second_copy_gave_out_is_not_called_voided` and `a_gateway_gives_its_own_slave_a_key_only_once_another_book_knows`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`.
