# P2597: a revocation's voids spend all of another Keybraid's lower `max_keys_per_s`, so other pairs miss most rekeys

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** B7 and GW1. `peer.rs` says that stored voids "starve no pair".

**Takes** plain use, with a documented setting.

**Steps.** Two networks. The far gateway has `max_keys_per_s = 100`, for traffic of about 2 a second. One pair has had 7,168 keys (two hours at one a second). Revoke its master. Another pair goes on rekeying once a second, with tokens.

**Expected.** The other pair misses nothing.

**Got.** It got `peer_unreachable` for 14 of 21 calls. In a longer run it missed 32 of 50, and was still missing after 50 s. By arithmetic that lasts over a minute for each revoked pair.

**How often.** 3 of 3. The control, with the default limit, held.

**Cause (read).** The sender names 500 IDs a second whatever the answers: after a 503, `go_through` (`crates/site/gateway/src/chores.rs`) goes straight to the next duty. The receiver charges first voids and keys to one budget (`Peer::admit_void`, `peer.rs`). Each void of 128 IDs puts it 1.28 s ahead, so keys get in only during short gaps.

**Fix.** Admit a void only while the budget is not ahead at all, so that keys keep the second of slack, or give all voids a budget of their own. Slow the sender after a 503. A void of all is charged as 1,024 IDs, so by reading it stops such a peer's keys for 9 s.

**Test.** `bugs/cases/p2597_voids_spend_a_low_rate.py`.
