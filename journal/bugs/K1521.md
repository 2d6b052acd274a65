# K1521: a moved slave's read keys stayed stored if their source then lost its disk

**Found by** the fault search in seed 1458, once T781's excuse `Stranded` had gone. One lost disk is enough.

**What happened.** A key that was read under an `Idempotency-Key`, or followed by a close, ends after a minute of newer keys. If its slave moved in that minute, and its source then lost its disk, it stayed on both disks for its lifetime.

**Cause.** Only a key's source names it to the slave's next home. It looks for such keys at a start or a move, and goes on looking only while it finds any. On an empty disk the first look found none.

A first guess was that the source never learns the owner again. A script with the move after the lost disk refuted that: the owner comes back in a deed.

**Fix.** A source looks again once its destination lists a read key, and for as long as it holds a read key of unknown owner.

**Left, by reading.** If the source's recorder has lost its disk too, no deed brings the owner back, and the key waits for its lifetime. That is past the fault budget. The destination knows the owner, and could send it.

**Test.** `a_slave_that_has_moved_moves_on_from_a_key_whose_source_then_loses_its_disk` in `crates/lab/sim/tests/scripted/endings.rs` fails without the fix. The seed passes, but other changes had moved it too.
