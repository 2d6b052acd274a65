# S2594: after a peer's outage, a master that sends tokens gets `quota` for all its pairs until the refused calls' keys expire

**Found by** a model testing gateways and devices.

**Promise.** RTY12 (a refused call's keys count towards no quota), SVC33, B11.

**Takes** one ordinary fault, with default settings.

**Steps.** Two networks. Alice has 12 foreign partners. Each pair takes 128 keys every 2 s, and after a refusal asks again in 250 ms with a new token. Pause the other gateway for 70 s.

**Expected.** Service returns.

**Got.** From 30 to 40 s after the pause, all 12 pairs got only `quota` and `peer_unreachable`. Alice's node held 100,096 uncollected keys that nobody was given. By the code, that lasts for `key_lifetime_s`.

**How often.** 3 of 3, once with a slow peer instead. A 50 s pause left 82,048 such keys, which stayed. The control, with no tokens, held and left none.

**Cause (read; the counts fit).** For a token, `decide_across` (`crates/site/node/src/key_service/crossing.rs`) marks the reply written before the export. While the peer is silent, `Peer::room_for_ours` refuses batches before the gateway has collected them. `on_exported` (`stock/ledger/finishing.rs`) only notes `Export::Refused`, so the keys stay counted, and reach ten quotas in `Pair::has_room`.

**Fix.** On each `Export::Refused`, a token's uncollected keys are stored as unseen, unless some try was served. So they count towards no quota, also after a retry or a restart. That covers every refusal before the gateway's collection. Whatever else fills a quota is left to the [overdraft](../decisions/quota-overdraft.md).

**Cost.** One more record for each such key. Unseen keys are limited only by the pause between new tokens, so past two quotas of them that pause is 10 s, where it was 1 s.

**Test.** `keys_of_a_refused_export_fill_no_quota`, in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
