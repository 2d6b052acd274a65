# S668: pairs whose far node is down starve healthy pairs across the gateway

**Closed.** A call that is refused spends none of the peer's rate. A batch that the peer refuses is tried for 2 s, not 10. Pairs whose last batch failed share only half of the places.

**Found by** a model testing gateways.

**How it showed.** One node of the other network, which relays for nobody, is stopped. Masters whose slaves live there go on asking at their usual rate. A pair that has nothing to do with that node then misses 25% to 50% of its rekeys, as `peer_unreachable` or `overloaded`, for as long as the node is down. Links have key to spare, and all masters together ask for under 60% of `max_keys_per_s`.

**Trigger.** One stopped node behind the peer.
1. `with_large_calls`: default settings, and nine masters that each ask for 128 keys a second.
2. `with_single_keys`: 20 masters that each ask for one key a second, with `max_keys_per_s = 40`. By the same ratio the default needs about 1,000 such pairs. This one depends on how the calls fall, so it is `by-timing`.

**Promise.** The brief: whenever surviving supply exceeds demand, requests are served within 200 ms, and one failure must not cascade. docs/testing.md excuses a miss only if one of the pair's own nodes is down.

**Cause,** at `39c58c8e`. The master is refused after 180 ms, and its node stops listening after 2 s (lines.rs:19). Yet the gateway sends the key again for 10 s, about 16 times (crates/site/gateway/src/export.rs:134, 160-184), and then voids it. So:
- Each try is charged in full against `max_keys_per_s` at the far gateway before it is refused (serve.rs:139, peer.rs:101-110). That budget is shared by all pairs.
- Each key holds one of the peer's 8,192 places for 10 to 20 s (export.rs:103-116), also shared by all pairs.

Each refused call also burns its keys in our network.

**The same mistake elsewhere.** Any lasting 503 from the peer for some pairs: a shortage, a cap, or a quota (S661).

**Tests.** `bugs/cases/s668_one_far_pair_stops_the_others.py`; `a_call_that_is_refused_spends_none_of_the_peers_rate`, in `crates/keybraid/tests/processes/gateway/ending.rs`.
