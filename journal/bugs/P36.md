# P36: keys that reached the far end late were fetched one at a time

**Found by** a model testing the clients and connectors.

**How it showed.** With keys 1 or 2 s late at the far end, a link sometimes fell to a third of its rate. It is another case of [P12](P12.md).

**Cause.** Once part of a block had been fetched, each refusal was taken for a batch limit, for the rest of that block.

**Fix.** Batches always grow again, after four successes.

**Cost.** A device that overstates its batch limit is refused once in five requests.

**Test.** `a_far_end_that_is_late_with_part_of_a_block_…` in `crates/site/device/tests/device.rs`.
