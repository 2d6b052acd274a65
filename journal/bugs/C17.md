# C17: a slave that takes a whole reply, drops it and calls again on that connection loses the key, unless it sends an `Idempotency-Key`

**Known issue.** A slave that takes a whole reply, drops it and reuses the connection loses the key, unless it sends an `Idempotency-Key`. No node can tell that from a replay.

It is a limit, which the [threat model](../../docs/threat-model.md#delivery) states. Its proof has been [checked](../reviews/impossibility-proofs.md).

**Found by** a model testing the delivery of keys. **Open, and no node can fix it.**

A slave's library or proxy takes the whole reply, and then sends another request. The program never sees the key, and
asks again without an `Idempotency-Key`. It gets 400.

The node sees exactly the bytes that it sees when a slave reads a key and someone later replays the request. One of the two must be refused, so both
are: a lost key costs one rekey, and a repeated one lets a recorded session be replayed. A grace period would only allow replays during it.

[L1](L1.md), [L3](L3.md), [L35](L35.md), [L40](L40.md) and [L41](L41.md) removed the cases that can be told apart, and those in Keybraid's own clients and recipes.

**Why it stays.** The retry and a replay are the same bytes, so serving one serves the other. Marking the repeat would not do, since plain ETSI 014 clients ignore marks, and would take a used key for a fresh one. Any other answer needs the slave to say more, which an `Idempotency-Key` already does.

**Test.** `a_key_goes_only_to_its_slave_and_only_once` on real processes, which sends the same bytes. `a_slave_that_drops_a_whole_reply_would_get_the_key_again` in `crates/lab/sim/tests/scripted/delivery/resending.rs` is expected to fail.
