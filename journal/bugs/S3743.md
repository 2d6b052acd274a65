# S3743: one unanswered call starves a link for good, if its far device takes 2.5 s over each

**Known issue.** No fix has landed. The fix of [S2599](S2599.md) brought it, so it was in no release.

**Found by** a model testing link devices.

**Promise.** DEV7 and B11.

**Takes** a slow device that keeps up with its link, and one ordinary fault.

**Steps.** A link has 8 kbit/s. Its far device takes 2.7 s for any batch of up to 128 keys, which is 12 kbit/s. It is silent for 12 s, and then as before.

**Expected.** The link comes back. Release 0.5.0 had its full rate within 36 s.

**Got.** The device was never again asked for more than 7 keys. The link kept about 2% of its rate in the 216 s that I watched, and the backlog grew. `no-key` is raised. Blocks of a few hundred keys outlast `FETCH_TIMEOUT`, so even the keys that were fetched are lost.

**How often.** 3 of 3. It holds with no silence, and if the device closes its connections instead.

**Cause** (read; the batches fit). `Calls::timed` in `crates/site/device/src/calls.rs` cuts `keys_in_time` to an eighth after a timeout. It raises that only after a call of under 2.5 s, which this device never makes. The near end has the same rule, but recovered in my one run.

**Test.** `bugs/cases/s3743_one_timeout_shrinks_batches_for_good.py`.
