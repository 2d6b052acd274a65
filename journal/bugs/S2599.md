# S2599: a slow device that keeps up with its link gives no key at all while it has a backlog

**Found by** a model testing gateways and devices.

**Promise.** B7, B11, DEV1 and DEV2. The manual's rule for slow devices allows 128 ms a key at 2 kbit/s.

**Takes** plain use: a device that has run for eleven minutes before its nodes start.

**Steps.** A link of 2 kbit/s, with 5,000 keys stored, and one rekey a second.

1. Both ends take 90 ms for each key that they serve.
2. The far end serves one key a request, in 70 ms, as its status says. The near end serves batches.

**Expected.** Keys flow.

**Got.** Every call got `shortage`, for all 140 s that I watched. The link had kept 84 bytes in the first case and none in the second, while it drew and lost thousands of keys. At that pace the first backlog lasts 17 minutes.

**How often.** 2 of 2 each. With no backlog, both served every rekey.

**Cause (read; the pace fits).** In `crates/site/device/src/device.rs`:

1. `draw_in_batches` asks for 128 keys, which outlasts `REQUEST_TIMEOUT` (10 s). Only refusals halve a batch, so the next is as large.
2. A block has about 1,024 keys, and `fetch` drops all that it has got at `FETCH_TIMEOUT` (60 s). The leader's next block is as large.

**Fix.** After a call that times out, a device is asked for an eighth as many keys at a time, and for twice as many after each quick answer. The second case is mended by [L2590](L2590.md)'s window, which makes the next block small.

**Cost.** The first batch, or the first block, is still lost.

**Test.** `bugs/cases/s2599_slow_device_with_a_backlog.py`.
