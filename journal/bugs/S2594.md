# S2594: after a peer's outage, a master that sends tokens gets `quota` for all its pairs until the refused calls' keys expire

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** RTY12 (a refused call's keys count towards no quota), SVC33, B11.

**Takes** one ordinary fault, with default settings.

**Steps.** Two networks. Alice has 12 foreign partners. Each pair takes 128 keys every 2 s, and after a refusal asks again in 250 ms with a new token. Pause the other gateway for 70 s.

**Expected.** Service returns.

**Got.** From 30 to 40 s after the pause, all 12 pairs got only `quota` and `peer_unreachable`. Alice's node held 100,096 uncollected keys that nobody was given. By the code, that lasts for `key_lifetime_s`.

**How often.** 3 of 3, once with a slow peer instead. A 50 s pause left 82,048 such keys, which stayed. The control, with no tokens, held and left none.

**Cause (read; the counts fit).** For a token, `decide_across` (`crates/site/node/src/key_service/crossing.rs`) marks the reply written before the export. While the peer is silent, `Peer::room_for_ours` refuses batches before the gateway has collected them. `on_exported` (`stock/ledger/finishing.rs`) only notes `Export::Refused`, so the keys stay counted, and reach ten quotas in `Pair::has_room`.

**Fix.** On `Export::Refused`, count uncollected keys as unseen (`Pairs::on_unseen`), and as seen again at a retry. Any refusal before the gateway's collection does the same: an unreachable `api_listen` (S661's page guessed that), or a missing `gateway.toml`. S2595 is the far side's case.

**Test.** `bugs/cases/s2594_refused_exports_fill_the_masters_bound.py`.
