# P678: on a 50 ms line to its gateway, a pair misses a rekey every minute

**Known issue.** On a 50 ms line to its gateway, a pair misses a rekey every minute.

**Found by** a model testing gateways.

**What happens.** A master asks once a second, with a new `Idempotency-Key` each time, as Keybraid's own clients do. The peer answers at once, and a call takes two round trips. Every 61 s one is refused as `peer_unreachable`. A slave at the gateway's own node has no such refusals. At 40 ms nothing was refused, and with no token a ready key hides it.

**Trigger.** No fault. A round trip of 50 ms between the master's node and the gateway.

**Promise.** The brief: with enough supply, requests are served within 200 ms. docs/api.md excuses only a *first* call, and only beyond 60 ms.

**Cause.** crates/site/gateway/src/lines.rs:17, 65 drops each kept connection 60 s after it was opened, and the next call makes a new one within its own 180 ms. That costs two more round trips.

**The same mistake elsewhere.** Read, not run: the far network's `Put`, so that two Keybraids need only about 25 ms each; a pair that rekeys once a minute or less always meets a cold line.

**Fix to try.** Open the successor in the background before a connection is due, or keep it and check the server's standing at each use, which A672 needs anyway.

**Runs.** `bugs/cases/p678_errands_reconnect_every_minute.py`, on release programs of 39c58c8e. `with_a_far_gateway` showed it in 2 of 2, and its control held in 1 of 1.
