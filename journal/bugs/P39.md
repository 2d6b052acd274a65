# P39: disks within the limit refuse calls with an `Idempotency-Key` at a lone node

**Found by** a model testing the clients.

**How it shows.** Every disk syncs in 85 ms. From 33% to 70% of such calls get `overloaded`, and none without the token.

**Cause.** The slave's node stores the memo that ties the keys to the token ([W5](W5.md)), and only then does the master's commit. [P34](P34.md) is the same, and says why the two do not overlap.

**Fix.** The [recorder](../decisions/recorders.md) stores the token instead. It is sent that at once, so its sync runs beside the leader's.

**Test.** `disks_within_the_limit_refuse_no_call` in `crates/lab/sim/tests/scripted/supply/hitches.rs`.
