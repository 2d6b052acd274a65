# S3743: one unanswered call starves a link for good, if its far device takes 2.5 s over each

**Found by** a model testing link devices.

**Promise.** DEV7 and B11.

**Takes** a slow device that keeps up with its link, and one ordinary fault.

**Steps.** A link has 8 kbit/s. Its far device takes 2.7 s for any batch of up to 128 keys, which is 12 kbit/s. It is silent for 12 s, and then as before.

**Expected.** The link comes back. Release 0.5.0 had its full rate within 36 s.

**Got.** The device was never again asked for more than 7 keys. The link kept about 2% of its rate in the 216 s that I watched, and the backlog grew. `no-key` is raised. Blocks of a few hundred keys outlast `FETCH_TIMEOUT`, so even the keys that were fetched are lost.

**How often.** 3 of 3. It holds with no silence, and if the device closes its connections instead.

**Cause** (read; the batches fit). `Calls::timed` in `crates/site/device/src/calls.rs` cuts `keys_in_time` to an eighth after a timeout. It raises that only after a call of under 2.5 s, which this device never makes. The near end has the same rule, but recovered in my one run.

**Fix.** The batch doubles again for as long as twice what the last doubling added would fit in the time limit ([`pace.rs`](../../crates/site/device/src/pace.rs)). So time that a device takes for each call no longer counts as time for each key. [P3745](P3745.md) has the rule that this shares with the link's other limits.

**Cost.** The first doubling after a timeout is a guess. A device that takes over 5 s for an eighth of its batch loses a second batch to it.

**Test.** `a_device_that_is_slow_for_each_call_gets_its_full_batches_back`, in that file, fails with the old rule. The tester's script held on real processes.
