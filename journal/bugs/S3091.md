# S3091: a full quota still stops a peer whose calls have over 128 keys, or keys of two sizes

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** `docs/api.md#limits`: a pair that gets `quota` has one call served every 10 s. SVC33. It is another case of S2595. A peer's call may have 1,024 keys.

**Steps.** With `quota_keys = 1024`, a mock peer relays a quota of keys that its master is never given. It then sends a call with new keys each second: 129 of them, or one of 256 bits and one of 144.

**Expected.** A call is `relayed` within about 10 s, and its collection ends the refusals.

**Got.** Every call gets 503 for the 45 s watched. Each turn of the overdraft is spent on keys that nobody is given: 1,536 wait, against 1,024. By the code, it lasts until the first keys expire.

**How often.** 3 of 3, with 129, 256 and two sizes. Both controls, with 128 keys or one size, hold. 0.5.0 has it too (tried with 256). A Keybraid peer sends at most 128 keys of one size, so it takes another vendor.

**Cause** (read; the counts fit). `take_in` (`crates/site/gateway/src/import.rs`) makes one call to the core for each size and each 128 keys. The first takes the overdraft, the second is refused, and so is the whole call. By reading, a peer that repeats the same call gets through after one turn for each part: 80 s for 1,024 keys.

**Fix.** A gateway marks each later part of a peer's call, and such a part shares an overdraft that its pair drew within the last 2 s. All its keys count in the pause that follows.

**Cost.** One turn can take 1,024 keys, where it took 128. A request has one more field, which release 0.5.0 ignores.

**Test.** `an_overdraft_covers_every_part_of_a_peers_call_and_no_part_opens_one`, in `crates/lab/sim/tests/scripted/delivery/quota.rs`, fails without it. `bugs/cases/s3091_large_batch_never_overdraws.py` covers the gateway's half, and failed without it.
