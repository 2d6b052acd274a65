# P2596: when about 130 pairs' far node is down, healthy pairs from the same node are refused too

**Found by** a model testing gateways and devices.

**Promise.** B7, B11, GW1. It is S668 at a limit that its fix missed, far below `max_keys_per_s`.

**Takes** one ordinary fault, behind the peer.

**Steps.** 160 pairs each ask for one key a second. The mock peer takes their keys with 202 and never acknowledges them. It says `relayed` at once for Carol's pair, whose master is at the same node and sends tokens.

**Expected.** Carol is served.

**Got.** All 20 of her calls got `peer_unreachable`. With a second Keybraid network and the 160 slaves' node killed, she missed 26 of 32, and none once it was back, but that run was short of CPU. Without tokens she missed few, as ready keys hide the wait.

**How often.** 3 of 3. The control, with 110 failing pairs, served 20 of 20.

**Cause (read; the threshold fits).** A master's node has 256 connections to the gateway for all of a peer's pairs, each with one call at a time (`Lines`, `crates/site/gateway/src/lines.rs`). A failing export holds one for `PATIENCE`, 2 s. Past 128 a second, every export queues for longer than its 180 ms. `check_worth_trying` (`ready.rs`) limits each pair alone, to four a second.

**Fix.** Pairs whose last export failed get three quarters of the connections to the gateway, and half after 16 failures. They get half of those to a synchronous peer.

**The same mistake elsewhere.** The far gateway held a place for 10 s for each resend of a failing pair's keys. Those now get half of the places. And the voids of failed exports took a second each while a far holder was silent, which filled the connections to the peer. At most 32 go at once, and the rest are stored.

**Cost.** While over 64 failing exports a second compete, a pair that has recovered may need several tries.

**Test.** `a_pair_is_served_while_two_hundred_others_fail`, in `crates/site/gateway/src/search/bystanders.rs`.
