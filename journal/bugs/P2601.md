# P2601: across a gateway, a busy pair's retry is refused after seconds, not after a minute

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** GW9: a retry with a token gets the same keys for a minute after the last try. It states no limit on traffic.

**Takes** plain use: a pair that takes over `quota_keys` keys under tokens within a minute. By default that is 167 a second, a twelfth of `max_keys_per_s`.

**Steps.** Alice gets a key for Zoe under a token. She takes 10,240 more under other tokens. After 6 s she repeats the first call.

**Expected.** The same key, which the peer has relayed and no slave has collected.

**Got.** `peer_unreachable` for the 5 s that I tried, with a healthy peer. No second key was given.

**How often.** 2 of 2. The control, with 8,960 later keys, held.

**Cause (read; the threshold fits).** The gateway collects exported keys as a slave with a token (`call_of`, `crates/site/node/src/key_service/stand_in.rs`). So the core finishes them once the pair has over `quota_keys` such keys (RTY5). `bind_token` (`crates/site/gateway/src/bindings.rs`) then refuses the token's new keys, and `export` (`ready.rs`) words that as `peer_unreachable`.

**Fix.** State the limit in `docs/gateways.md`, or keep exports for their minute whatever their number. Give a spent token a reason of its own, so that a client stops retrying it.

**Test.** `bugs/cases/p2601_busy_pair_ends_a_retry_early.py`.
