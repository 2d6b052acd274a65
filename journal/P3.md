# P3: `dec_keys` was refused as `overloaded`

**Found by** models testing calls and heavy load. It happened behind waiting `enc_keys` calls, after a stalled reply, and at a machine that was starved of CPU.

**Cause.** `requests_in_flight` counted slaves too, and a reply that was still being written blocked its retry. A starved machine names that reason when a call reaches its deadline.

**Fix.** Slaves are exempt from `requests_in_flight`. A reply that is under way counts as unconfirmed, so its retry is served, and marked unless it has the same token. A starved machine must still refuse at its deadline, and that part is open.

**Test.** `a_reply_that_is_still_under_way_…` in `crates/lab/sim/tests/scripted/delivery/quota.rs`, and `past_the_limit_a_master_is_refused_and_a_slave_is_not` in `crates/site/node/src/engine/calls.rs`.
