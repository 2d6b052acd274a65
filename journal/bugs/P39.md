# P39: disks within the limit refuse calls with an `Idempotency-Key` at a lone node

**Known issue.** They also refuse a third or more of such a node's `enc_keys` calls that have an `Idempotency-Key`.

**Found by** a model testing the clients. **Open.**

**How it shows.** Every disk syncs in 85 ms. From 33% to 70% of such calls get `overloaded`, and none without the token.

**Cause.** The slave's node stores the memo that ties the keys to the token ([W5](W5.md)), and only then does the master's commit. [P34](P34.md) is the same, and says why the two do not overlap.

**Test.** `disks_within_the_limit_refuse_no_call` in `crates/lab/sim/tests/scripted/supply/hitches.rs` is expected to fail.
