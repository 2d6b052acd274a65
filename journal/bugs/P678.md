# P678: on a 50 ms line to its gateway, a pair misses a rekey every minute

**Closed.** The latest connection is kept for good, since its server is now [checked at each use](A672.md).

**Found by** a model testing gateways.

**How it showed.** A master asks once a second, with a new `Idempotency-Key` each time, as Keybraid's own clients do. The peer answers at once, and a call takes two round trips. Every 61 s one is refused as `peer_unreachable`. A slave at the gateway's own node has no such refusals. At 40 ms nothing was refused, and with no token a ready key hides it.

**Trigger.** No fault. A round trip of 50 ms between the master's node and the gateway.

**Promise.** The brief: with enough supply, requests are served within 200 ms. docs/api.md excuses only a *first* call, and only beyond 60 ms.

**Cause,** at `39c58c8e`. crates/site/gateway/src/lines.rs:17, 65 drops each kept connection 60 s after it was opened, and the next call makes a new one within its own 180 ms. That costs two more round trips.

**The same mistake elsewhere.** Read, not run: the far network's `Put`, so that two Keybraids need only about 25 ms each; a pair that rekeys once a minute or less always meets a cold line.

**Tests.** `a_connection_is_kept_for_as_long_as_its_server_is_expected`, in `crates/site/gateway/src/lines.rs`.
