# S3744: a far device that limits its rate of requests starves its link once there is a backlog

**Found by** a model testing link devices.

**Promise.** DEV2 (refused batches) and B11.

**Takes** plain use with a backlog, or one short outage that leaves one.

**Steps.** A link has 8 kbit/s. Its far device serves five requests a second, of up to 128 keys, which is 160 kbit/s. It answers 429 to any more. Add a backlog of 5,000 keys, or close its connections for 12 s.

**Expected.** The link goes on at its rate, as it does without either.

**Got.** With the backlog it kept 7% of its rate in the 216 s that I watched, and nothing at all for most of them. The backlog grew, and `no-key` was raised. The node made about 30 requests a second, and the device served one key at a time. After the outage it kept 4% for 60 s.

**How often.** 3 of 3, and on release 0.5.0 too. The control, in which early requests wait, holds.

**Cause** (read; the requests fit). `try_fetch` in `crates/site/device/src/device.rs` halves its batch at any refusal, also at 429, and asks again at once. It waits only once it is down to one key, and then the next batch is too early again. A block of over 300 keys so outlasts `FETCH_TIMEOUT`, and all of it is lost. A 429 for the status also sets the batch limit to one.

**Fix.** Any request that gets 429 is made again unchanged, after waits that double from 20 ms, for 2.5 s in all. Only then does it count as refused. See [P3745](P3745.md) for the rule.

**Cost.** A device that answers 429 when it has no key is found to be dry 2.5 s later for each batch. A limit of less than one request in 2.5 s still halves batches.

**Test.** `crates/site/device/tests/rate_limit.rs` fails without the waits. The tester's script held on real processes.
