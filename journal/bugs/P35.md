# P35: a count that stayed at 0 gave one key a request

**Found by** a model testing the clients and connectors.

**How it showed.** Devices whose status always counted 0 keys gave a part of their rate, and half of the rekeys at 60% load got `shortage` with no alarm. It is another case of [P12](P12.md).

**Cause.** A draw's first batch was as large as the count, and a batch only ever shrank.

**Fix.** A batch doubles after each full reply, until one is refused.

**Cost.** One or two more refused requests when a draw empties such a device.

**Test.** `batches_grow_past_a_count_that_stays_at_zero` in `crates/site/device/tests/device.rs`.
