# W3552: a collected key is still recorded as `expired` after a short rollback, if the recorder has restarted

**Known issue.** It takes a slave's node whose disk goes back by under 4 s, and a plain restart of its recorder before that node returns.

**Found by** a model testing the fix of [W2310](W2310.md), on 9e154a56. Release 0.5.0 has all of W2310.

**Promise broken.** TRL7: a node records `unknown` if it cannot tell that a key went uncollected. Only one disk is bad.

**Steps.** Alice gets a key. Kill `west`. Copy the disk of `east`, and let Bob collect the key. Kill `east`. Stop and start its recorder. Start `east` on the copy, and `west`. Revoke Alice.

**Expected** `unknown`. **Got** `expired`, beside the recorder's `delivered-copy`.

**How often.** 3 of 3. **Control:** it holds if the recorder runs on.

**Cause.** Witnesses miss so short a rollback, so only the recorder can tell. Its `Deliveries` are in memory, and after a restart it answers `Sealed` with an empty range, which counts as word that nothing was delivered.

**A fix to try.** A recorder that has not run since the disk's position answers with every serial.

**Tests.** `nor_would_it_be_after_a_short_rollback_if_the_recorder_has_restarted` in `crates/lab/sim/tests/scripted/delivery/forgotten.rs` is expected to fail. So may `bugs/cases/w3552_expired_after_a_short_rollback.py`. It is marked by timing, since witnesses notice the rollback on a slow host.
