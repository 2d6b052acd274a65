# W3552: a collected key is still recorded as `expired` after a short rollback, if the recorder has restarted

It takes a slave's node whose disk goes back by under 4 s, and a plain restart of its recorder before that node returns.

**Found by** a model testing the fix of [W2310](W2310.md), on 9e154a56. Release 0.5.0 has all of W2310.

**Promise broken.** TRL7: a node records `unknown` if it cannot tell that a key went uncollected. Only one disk is bad.

**Steps.** Alice gets a key. Kill `west`. Copy the disk of `east`, and let Bob collect the key. Kill `east`. Stop and start its recorder. Start `east` on the copy, and `west`. Revoke Alice.

**Expected** `unknown`. **Got** `expired`, beside the recorder's `delivered-copy`.

**How often.** 3 of 3. **Control:** it holds if the recorder runs on.

**Cause.** Witnesses miss so short a rollback, so only the recorder can tell. Its `Deliveries` are in memory, and after a restart it answers `Sealed` with an empty range, which counts as word that nothing was delivered.

**Fix.** A recorder stores the position of the last delivery that it was sent, in the commit that has the entry's copy. A later run answers with every serial if the asker's disk is not past that. So does a disk that has had no session of that node's, and a recorder that is gone or given up counts the same. The node doubts only the keys that it then holds.

**Tried and dropped.** A recorder that had not run since the disk's position answered with every serial, and stored nothing. Then every key that waited through a blackout ended as `unknown`, which a test in `delivery/visits.rs` forbids.

**Cost.** One more record of about 40 bytes in each of a recorder's commits that has a delivery. It was not timed. A recorder's own old disk, at the same time as the node's, is past the fault budget and can still hide a delivery.

**Test.** `nor_is_it_after_a_short_rollback_if_the_recorder_has_restarted` in `crates/lab/sim/tests/scripted/delivery/forgotten.rs`, which was an expected failure. It now requires `unknown`, and `expired` of a later key.
