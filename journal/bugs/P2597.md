# P2597: a revocation's voids spend all of another Keybraid's lower `max_keys_per_s`, so other pairs miss most rekeys

**Found by** a model testing gateways and devices.

**Promise.** B7 and GW1. `peer.rs` says that stored voids "starve no pair".

**Takes** plain use, with a documented setting.

**Steps.** Two networks. The far gateway has `max_keys_per_s = 100`, for traffic of about 2 a second. One pair has had 7,168 keys (two hours at one a second). Revoke its master. Another pair goes on rekeying once a second, with tokens.

**Expected.** The other pair misses nothing.

**Got.** It got `peer_unreachable` for 14 of 21 calls. In a longer run it missed 32 of 50, and was still missing after 50 s. By arithmetic that lasts over a minute for each revoked pair.

**How often.** 3 of 3. The control, with the default limit, held.

**Cause (read).** The sender names 500 IDs a second whatever the answers: after a 503, `go_through` (`crates/site/gateway/src/chores.rs`) goes straight to the next duty. The receiver charges first voids and keys to one budget (`Peer::admit_void`, `peer.rs`). Each void of 128 IDs puts it 1.28 s ahead, so keys get in only during short gaps.

**Fix.** The receiver keeps half of `max_keys_per_s` for keys, whatever voids have spent. Those keys are charged to the whole rate too, so voids get what is left and the sum stays within it.

**Not chosen.** Slowing the sender after a 503. One void of 128 IDs already puts a rate of 100 over a second ahead, and 503 is also the answer to a void that goes on, which must not be slowed ([A1240](A1240.md)). So the fix needs the receiving gateway to be upgraded.

**Cost.** A peer can be ahead of its rate by one more call of keys.

**Test.** `voids_leave_a_peers_keys_some_of_its_rate`, in `crates/site/gateway/src/search/bystanders.rs`. `a_peer_is_held_to_its_rate` demanded that a void stop keys, and now demands that once keys have spent their half.
