# Checks that recorders changed

Paths are under `crates/lab/sim/tests/scripted`.

| Test | Change | Why |
|---|---|---|
| `crashes::keys_bound_ahead_are_issued_…` | A lone source issues through 3 s of its destination's silence, as one with a standby does | It no longer asks the destination |
| `waits::a_refusal_names_the_wait_that_ran_out` | Asks for more than is bound ahead | The same |
| `rivals::only_the_first_call_waits_for_a_silent_source_…` | Two tests: a silent source now costs no wait or mark, and silent witnesses cost what it did | The recorder confirms in its place |
| `sleepers::a_witness_that_died_long_ago_…` | The second witness to be killed is the recorder | With that one alive, the pair is served without a quorum |
| `keepers::an_old_disk_does_not_bring_back_…` | A key that was read under a token is denied at once, where it got `catching_up` first | The recorder has its deed |
| `delivery::revocation`, the upgrades | Staging a disk of format 4 also erases its recorder's facts | No release had any |
| `standbys::links_that_are_reopening_…` | The two ends are each other's witnesses | Their own were the machines that the test kills, so neither could grant, and it passed by 24 ms on fresh device key |
| `Net::are_disks_alike` | Leaves out what a machine keeps as a recorder | Like notes, that is its own |
| `search::planted::moving_a_master_…` | Tries the seeds below 20,000 that move a master, for all those below 2,000 | One of those caught it, and drifted |
| `delivery::quota::keys_that_a_slow_disk_kept_…` | Expects the 8 keys to have expired and their token to be gone, where it expected no uncollected key | A crash leaves all 145 keys that were bound ahead counted as uncollected, so no fix could pass |
| Two process tests in `last_copies.rs` | A new disk that cannot reach its peer gets a `take-over` | That peer is its recorder |
