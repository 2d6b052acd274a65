# Changed checks that await an independent review

| Check | Change |
|---|---|
| The plant `SkipCheck` | It also skips the new question about [owners](../bugs/A34.md), whose round trip hid it |
| The search's count of a quota ([T220](../bugs/T220.md)) | Looser in one case: a copy's own keys justify its own refusal after the original reloads |
| The judge of bystanders ([T240](../bugs/T240.md)) | Stricter, by a further condition. Its script became a Rust test. |
| The scripts of [K182](../bugs/K182.md) and [K183](../bugs/K183.md) | They became steps of both tours. They allow 10 s in place of 25, and no packet either way. |
| `processes/tunnel.rs` | Its agents, which have a mock `wg` and no namespace, set `firewall = false` |
| `seeded.rs` | The model answers `IsStalled`, and a load ends a session only if it starts one |
| `keys_bound_ahead_are_issued_for_only_three_seconds_of_silence` | With a standby it demanded `catching_up` of a silent peer, which was [W270](../bugs/W270.md). It now demands `peer_unreachable`. |
