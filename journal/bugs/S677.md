# S677: one refused pair turns every pair's keys to the peer's silent machine

**Closed.** A refusal turns only its own batch to the peer's next machine. The machine that other calls begin with changes only when it is silent, or another has taken a call.

**Found by** a model testing gateways.

**How it showed.** The peer has two machines, and one has gone silent. That alone costs nothing. But if any one pair is refused by the working machine, here for asking above its cap, a healthy pair misses 40% to 60% of its rekeys as `peer_unreachable`, for as long as that lasts. With both machines up, the capped pair harms nobody.

**Trigger.** One silent machine of the peer's (paused, or powered off), and one pair that gets 503 or 401 from it: a cap, a quota, a shortage or a revocation.

**Promise.** The brief: with enough supply, requests are served within 200 ms. docs/standbys.md: a covered node can lose either machine. A cap is to hold back only its own application.

**Cause,** at `39c58c8e`. crates/site/gateway/src/peer.rs:125-131. `preferred` is one value for all pairs, and *any* answer that is not a success moves it to the next machine, even one that has just timed out. Every call then waits there for 2 s (lines.rs:19), which is too late for the master and for a ready key. The refused pair's next retry moves it back.

**The same mistake elsewhere.** ready.rs:166 and 205, for our own gateway's machines, though only for one pair.

**Tests.** `bugs/cases/s677_one_refused_pair_turns_all_to_a_silent_machine.py`.
