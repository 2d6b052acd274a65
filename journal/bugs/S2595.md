# S2595: after a slow spell at the far gateway, all of a master's pairs stay stopped until keys that nobody was given expire

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** SVC33, B11, RTY12, and SVC11 for the reason.

**Takes** one ordinary fault, with default settings. It is S627 with a dozen pairs.

**Steps.** Two networks. Alice has 12 foreign partners. Each pair takes 32 keys every 2 s, and after a refusal asks again in 250 ms with a new token. The other gateway's syncs take 60 ms for 85 s.

**Expected.** Service returns once the disk is quick.

**Got.** From 30 to 40 s after that, all 477 calls of all 12 pairs got `peer_unreachable`. The far gateway held 99,616 uncollected pads, and Alice's node 64 keys. By the code, that lasts for `key_lifetime_s`. By arithmetic, 100 pairs at one key a second need 17 minutes.

**How often.** 2 of 2. The control, with no tokens, held.

**Cause (read; the counts fit).** Each refused call's keys still cross, late. Under a token they are no other call's ready keys (`ready.rs`), and are never voided (`see_through`, `export.rs`). S627's `relieve` (`import.rs`) only passes pads, which still count towards the foreign master's ten quotas (`Pair::has_room`, `stock/ledger/pairs.rs`).

**Fix.** The master's node knows which tokens it never served (`Export::Refused`). Void those keys abroad once GW9's minute is over, when no retry can get them. Meanwhile, slow a pair's new tokens as RTY12 does.

**Test.** `bugs/cases/s2595_refused_keys_fill_the_bound_abroad.py`.
