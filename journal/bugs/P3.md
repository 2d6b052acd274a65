# P3: a site that is starved of CPU refuses `dec_keys`

**Known issue.** A site that is starved of CPU refuses `dec_keys` as `overloaded`.

**Found by** models testing calls and heavy load. It happened behind waiting `enc_keys` calls, after a stalled reply, and at a machine that was starved of CPU.

**Cause.** `requests_in_flight` counted slaves too, and a reply that was still being written blocked its retry. A starved machine refused every call at its deadline, although it had hardly run since the call came.

**Fix.** Slaves are exempt from `requests_in_flight`. A reply that is under way counts as unconfirmed, so its retry is served, and marked unless it has the same token.
A starved machine refuses only masters at the deadline. A slave's call waits until the machine has run for 192 ms without a stall, and a starved standby passes on those that it finds on waking.
A slave that keeps guessing at IDs is held back with `rate_limit`.

**Still open.** Callers give up after a second, so at 900 ms it is refused with `catching_up` all the same, and its key stays. A reply also waits for both disks ([L31](L31.md)), which takes a starved site several turns, and a commit that takes a second counts as a hung disk.
With both machines running for 1 ms in 240, 250 of 320 calls were served, 59 got `catching_up` and 11 `overloaded`.
In a later run with 1 ms in 120, 202 were served, 92 got `catching_up` and 26 `overloaded`.

**Read, and not mended.** A commit's time includes the time for which its process was stopped, so `Journal::has_hung` blames the disk, and the slave gets `overloaded`. Counting only running time would merely change that reason to `catching_up`, since the script's call has by then waited over 900 ms.

**Test.** `a_starved_site_serves_its_slaves_late_and_refuses_only_masters` in `scripted/starving.rs`, `a_reply_that_is_still_under_way_…` in `scripted/delivery/quota.rs`, and `past_the_limit_a_master_is_refused_and_a_slave_is_not` in `crates/site/node/src/engine/calls.rs`. `bugs/cases/p3_dec_keys_overloaded.py` pauses a machine in a commit, which must show `overloaded`. Its other script starves a whole site, and shows it by timing.
