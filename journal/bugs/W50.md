# W50: a node whose every sync outlasted a call said that it was ready

**Known issue.** A node whose syncs take 95 to 190 ms says that it is ready, although under load it refuses most calls.

**Found by** a model testing the fix of [L31](L31.md), which caused it. With syncs of 300 ms every call was refused, and `/readyz` and `/servingz` gave 200.

**Cause.** Readiness asked only whether one commit had taken a second.

**Fix.** After two commits in a row that each outlasted a call's deadline, the node is not ready, and refuses at once with no key spent. It commits until one is quick again.

**Cost.** Between 95 and 190 ms a node serves only some calls, and still says that it is ready. Saying otherwise would turn away the calls that it can serve. With syncs of 150 ms and 50 calls a second, it served 11 of 200. A covered site now [leaves such a disk behind](P29.md).

**Fix to try.** Let `/readyz` give 503 while a slow disk costs most calls, and go on serving. It cannot simply be `ready`, for which a hand-over waits, or such a machine could not be replaced.

**Test.** `nor_is_one_whose_every_sync_outlasts_a_call_and_it_spends_no_key` in `crates/lab/sim/tests/scripted/readiness.rs`. For the case that is **open**, `a_node_that_says_it_is_ready_serves_most_calls` in `supply/hitches.rs` is expected to fail.
