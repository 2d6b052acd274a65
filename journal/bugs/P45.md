# P45: disks within the limit refuse local calls with an `Idempotency-Key` at a node with a standby

**Known issue.** With a standby, syncs of 75 ms or more refuse half of such calls for a slave at the same node.

**Found by** a model testing the fix of [L73](L73.md), which caused it. **Open.**

**How it shows.** Both machines sync in 75 ms, and half of such calls get `overloaded`. At 85 ms it is four in five. None does at 65 ms, without the token, or before that fix. The node says that it is ready and covered.

**Cause.** Such a call now takes two commits, and may arrive in the middle of a third. [P34](P34.md) and [P39](P39.md) are the same at a node with no standby.

**Why it stays.** The second commit proves that the first reached both disks, so it cannot begin before that has ended. Undoing the fix would bring back a lost key in place of a refusal. Such calls need syncs of under 60 ms.

**Test.** `disks_within_the_limit_refuse_no_call_within_a_node_that_has_a_standby` in `crates/lab/sim/tests/scripted/supply/hitches.rs` is expected to fail.
