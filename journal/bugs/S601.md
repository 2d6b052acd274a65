# S601: a large retry at a recovery node never ends, and burns link key without limit

**Fixed.** A large retry at a recovery node crosses once. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model testing the core.

**What happens.** After a recovery, a master retries a batch under its `Idempotency-Key`. It gets `catching_up` for as long as it tries, with ample link key. Each try ships the same keys again under new pad: 15 to 18 times the batch's size in a minute.

**Trigger.** One lost site, recovered as designed, and either of these:

- A batch that takes more than 2 to 3 s to cross. Keys go at 40 kB/s at most, so 128 of 8,192 bits never arrive if the client retries each second, even on links of 2 Mbit/s.
- A batch that takes longer than one call (190 ms), and a client that has backed off to 3 s or more. The script has 24 kB on links of 40 kbit/s, tried every 4 s.

**Promise broken.** "A retry gets the same keys" (`docs/recovery.md`). Service returns within 30 s of the last fault. The brief's warning that retransmissions must not drain pools.

**Cause.** `crates/site/core/src/stock/salvage.rs:169` forgets each fetched key 2 to 3 s after it was last *asked of its holder*. `fetch` (152-161) returns early for a key that is `Here`, so further retries do not renew it. `replay_inherited` needs the whole batch at once, so the first keys have gone before the last come. The holder ships the lowest wanted IDs first (`stock/restoring.rs:289`), which are the ones just forgotten.

**The same mistake elsewhere** (read, not run, except the first).

- A retry within the lost site, which needs two pads for each key: shown once, with 1.7 MB burnt on each of two links in 45 s.
- `rebuild` for a slave runs only during a call, and needs both pads within the same 2 s. So on far lines a slave that retries slowly never gets its key. While one keeper is down, the other's pad is shipped again for as long as the slave asks.
- These shipments are not charged to the master's cap.

**Fix to try.** Keep a fetched key until its call has been answered or its deed ends. Renew only the holder's word that it is unfinished, which needs no pad.

**Runs.** `s601_large_retry_at_a_recovery_node.py`: each of its scripts showed in 3 runs of 3. The control held.
