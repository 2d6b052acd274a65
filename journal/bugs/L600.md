# L600: a site that returns erases the key that a retry got at its recovery node

**Found by** a model testing the core.

**How it showed.** Alice's `enc_keys` with an `Idempotency-Key` gets 503 at `west`, after a key was taken for it. `west` goes down, and is recovered. Her retry at `east` gets that key, with 200. `west` starts again on its own, current disk. About 10 s later it erases the key at every holder, an hour early. The slave gets a final 400, so the master alone has the key. A key between two nodes and a key within the site go the same way.

**Trigger.** One call that is refused just before the site goes silent, which is the usual prelude: the script delays one sync by 300 ms. Then a recovery, the retry that the manual asks for, the site's return, and a slave that has not collected within 10 s of that. No machine is bad.

**Promise broken.** Both ends get the key or neither, and an acknowledged key survives a crash (the brief; `README.md#promises`). "Every acknowledged key can be collected" (`docs/recovery.md`). A retry gets no key that its slave is then refused (`CHANGELOG.md`).

**Cause.** In `crates/site/core/src/`:

- `stock/ledger/retries.rs:259` stores a refused call's keys as `Promise::Unseen`, and `expire_unseen` (291) lets any later run give them up after 10 s. It takes this node for the only one that can answer a retry.
- `stock/salvage.rs:24` (`replay_inherited`) serves such a deed without looking at `is_unseen`, and tells neither the holder nor the home that a retry has had it.

**The same mistake elsewhere** (read, not run). Each way in which the home ends a key that "nobody has seen" ignores the recovery node:

- A home that was only cut off withdraws the key during the cut (`ledger/expiry.rs`, `withdraw`), and ends it as soon as it hears its witnesses. Then the slave does not even have 10 s.
- `fetches.rs` (`sight`) goes by the destination's time left, which is up to 10 minutes longer than the source's. So a retry can get a key that the returned home is about to expire.

**Runs before the fix.** `l600_home_erases_a_recovered_retrys_key.py`: each of its scripts showed in 3 runs of 3. The control held. A run with random faults also lost one key in this pattern, after a plain pause of 6 s of a site with no standby, in mid-call. That one was not traced.

**Fix.** [No key is given up](../decisions/one-authority.md) because its call was refused. It lasts as long as any other, and counts towards no quota.
A key that was withdrawn before `finalise` may be one that release 0.3.0 gave up. So a node that loads one gives it to no retry, but keeps it for its lifetime.

**Test.** `a_site_that_returns_keeps_a_refused_calls_key_that_a_retry_has_had_elsewhere` in `crates/lab/sim/tests/scripted/mid_call.rs`. It tries a power cut and a partition. The test after it has such a key.
