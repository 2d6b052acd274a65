# W50: a node whose every sync outlasted a call said that it was ready

**Found by** a model testing the fix of [L31](L31.md), which caused it. With syncs of 300 ms every call was refused, and `/readyz` and `/servingz` gave 200.

**Cause.** Readiness asked only whether one commit had taken a second.

**Fix.** After two commits in a row that each outlasted a call's deadline, the node is not ready, and refuses at once with no key spent. It commits until one is quick again.

**Between 95 and 190 ms** a node serves only some calls: 11 of 200, with syncs of 150 ms and 50 calls a second. It goes on serving those. But while over half of about its last 16 calls were refused as `overloaded`, whatever the cause,
`/readyz` gives 503 and `status` calls it `overloaded`. The core's `ready` stays, since a hand-over waits for it, and such a machine could otherwise not be replaced.

**Tests.** `nor_is_one_whose_every_sync_outlasts_a_call_and_it_spends_no_key` in `crates/lab/sim/tests/scripted/readiness.rs`, and `bugs/cases/w50_ready_on_a_slow_disk.py`.
