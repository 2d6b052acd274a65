# K1521: after several lost disks, a moved slave's read keys can stay stored until they expire

**Known issue.** If a source loses its disks and every deed of a read key, just after the key's slave has moved, the key stays on disk for its lifetime. Nobody else can get it. That is past the fault budget. With one lost disk it is fixed.

**Found by** the fault search in seed 1458, once T781's excuse `Stranded` had gone. One lost disk was enough.

**What happened.** A key that was read under an `Idempotency-Key`, or followed by a close, ends after a minute of newer keys. If its slave moved in that minute, and its source then lost its disk, it stayed on both disks for its lifetime.

**Cause.** Only a key's source names it to the slave's next home. It looks for such keys at a start or a move, and goes on looking only while it finds any. On an empty disk the first look found none.

A first guess was that the source never learns the owner again. A script with the move after the lost disk refuted that: the owner comes back in a deed.

**Fix.** A source looks again once its destination lists a read key, and for as long as it holds a read key of unknown owner.

**Still open.** In the seed, both of the source's machines and one more node lose their disks. Its trace, from before the fix, has no deed of the key afterwards, so nothing brings the owner back.
The destination knows the owner. It could send `Owners` after each read key that it restores, which 0.4.0 ignores at a source. The trap is that a source counts keys by their `issued`, for the quota and the deeds. That was not tried.

**Tests.** `a_slave_that_has_moved_moves_on_from_a_key_whose_source_then_loses_its_disk` in `crates/lab/sim/tests/scripted/endings.rs` fails without the fix. `two_thousand_seeds_break_no_promise_and_reach_every_case` expects seed 1458 to fail for what is left.
