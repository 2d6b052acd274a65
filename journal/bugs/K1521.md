# K1521: after several lost disks, a moved slave's read keys stayed stored until they expired

**Found by** the fault search in seed 1458, once T781's excuse `Stranded` had gone. One lost disk was enough.

**What happened.** A key that was read under an `Idempotency-Key`, or followed by a close, ends after a minute of newer keys. If its slave moved in that minute, and its source then lost its disk, it stayed on both disks for its lifetime.

**Cause.** Only a key's source names it to the slave's next home. It looks for such keys at a start or a move, and goes on looking only while it finds any. On an empty disk the first look found none.

A first guess was that the source never learns the owner again. A script with the move after the lost disk refuted that: the owner comes back in a deed.

Looking again once a read key was listed mended one lost disk. In the seed, both of the source's machines and its recorder lose their disks, so no deed brings the owner back.

**Fix.** A source asks the destination whose each read key is that it has no owner for, every 5 s until it knows ([`owners.rs`](../../crates/site/core/src/stock/ledger/owners.rs)). It checks the answer against the key's tag, and stores it.
A read key is in no quota, so nothing counts it. It looks for strays whenever such an owner comes back, so the scan of all its keys every 5 s has gone. Nothing is asked before `finalise`.

**What lost.** Sending `Owners` after each restored key would miss a key that is read only after it has been restored.

If both ends and the recorder have lost the owner, no node knows whose the key is, and it lasts as an uncollected one does.

**Tests.** `a_slave_that_has_moved_moves_on_from_a_key_whose_source_then_loses_its_disk` and `it_moves_on_although_every_recorder_has_lost_its_disk_too` in `crates/lab/sim/tests/scripted/endings.rs`, and seed 1458 in `two_thousand_seeds_break_no_promise_and_reach_every_case`.
