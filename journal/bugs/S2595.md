# S2595: after a slow spell at the far gateway, all of a master's pairs stay stopped until keys that nobody was given expire

**Found by** a model testing gateways and devices.

**Promise.** SVC33, B11, RTY12, and SVC11 for the reason.

**Takes** one ordinary fault, with default settings. It is S627 with a dozen pairs.

**Steps.** Two networks. Alice has 12 foreign partners. Each pair takes 32 keys every 2 s, and after a refusal asks again in 250 ms with a new token. The other gateway's syncs take 60 ms for 85 s.

**Expected.** Service returns once the disk is quick.

**Got.** From 30 to 40 s after that, all 477 calls of all 12 pairs got `peer_unreachable`. The far gateway held 99,616 uncollected pads, and Alice's node 64 keys. By the code, that lasts for `key_lifetime_s`. By arithmetic, 100 pairs at one key a second need 17 minutes.

**How often.** 2 of 2. The control, with no tokens, held.

**Cause (read; the counts fit).** Each refused call's keys still cross, late. Under a token they are no other call's ready keys (`ready.rs`), and are never voided (`see_through`, `export.rs`). S627's `relieve` (`import.rs`) only passes pads, which still count towards the foreign master's ten quotas (`Pair::has_room`, `stock/ledger/pairs.rs`).

**Fix.** The far gateway's node lets one batch through after 10 s of refusals. Once that is collected, the pair's earlier keys no longer count at the master's bound: see the [overdraft](../decisions/quota-overdraft.md). Our gateway does not resend a batch that met a full quota, since its master has been refused and it would take that room. The master is told `quota`.

**Not chosen.** Voiding the keys of tokens that were never served. `Export::Served` is stored lazily, and a later home may have served the retry, so that could void a key which a master has.

**Cost.** The keys that nobody was given stay abroad until they expire. A sender of release 0.5.0 still resends, so behind it a pair may need several turns of 10 s.

**Test.** `keys_that_fill_a_masters_bound_stop_no_pair_once_a_later_one_is_collected`, in `crates/lab/sim/tests/scripted/delivery/quota.rs`. `a_batch_that_met_a_full_quota_abroad_takes_no_room_that_comes_later`, in `crates/site/gateway/src/search/stories.rs`.
