# S2415: when thousands of callers reconnect together, calls hang at the door

**Found by** `bench reconnect`, in every run of release 0.5.0. A model that studied overload traced it.

**How it showed.** Half of 6,000 pairs reconnect at once, at nodes on two cores. From 3,600 to 7,400 calls had no answer within a second. After both nodes restarted under 11,400 callers, 27,571 had none.

**Cause.** The door asked the runtime and the engine before every handshake, which took longer than the handshake, so it ran at a fraction of its rate. And since the newest caller goes first, the oldest waited in silence.

**Fix.**

- The door no longer waits for that answer. It slows down by the probe that is under way, the last one, and the line's wait.
- A caller among more than 400 gets a TLS `internal_error` alert after 0.4 s. Our Rust client does not dial again within that try.
- A hello stays with the kernel until its turn, and connections that end while requests wait are closed one each millisecond. So the first half second no longer costs connected pairs their rekeys.

[The design, and what failed](../decisions/handshake-storms.md#crowds).

| | 0.5.0 | Fixed |
|---|---|---|
| `reconnect`: hung | 7,115; 3,658; 7,422; 5,485 | 0; 0; 0 |
| There, connected pairs' misses | 314; 527; 1,645; 0 | 0; 0; 0 |
| There, normal after, s | 7.1; 4.0; 6.2; 5.2 | 3.0; 4.5; 5.5 |
| Both nodes restart: hung | 27,571 | 0; 5 |
| There, normal after, s | Over 11 | 8.3; 9.2 |
| `reconnect` with standbys: hung | 6,594; 6,817; 5,701 | 734; 257 |
| There, connected pairs' misses | 3,128; 8,427; 2,435 | 1,882; 6,475 |

Runs alternated on a host with a load of 80 to 140, whose speed drifted by half. The generator had four cores. The five hung calls were `dec_keys`, and were not traced.

`keybraid bench reconnect` itself had no hang in four later runs, two of them with tokens. Connected pairs missed 0, 11, 416 and 0 there, against 1,082 and 0 on 0.5.0. Service was normal after 3.4, 7.4, 7.1 and 3.4 s, against 4.3 and 3.2, so **it is no quicker, and in two runs was slower.**
`bench storm` was normal after 2.1, 5.7, 1.0, 1.7 and 3.2 s, against 2.1, 1.0, 1.5 and 3.8.

**What is left.** With standbys, six machines share those two cores and the load nearly fills them by itself. Calls still hang there, with the generator 0.5 to 0.9 s behind. That is [S11](S11.md).

**Cost.** A burst of more than 400 callers that never retry now fails in part, where it waited, if the machine cannot shake hands with them in 0.4 s. For 5 s after that, any caller from those addresses is turned away after 0.4 s.
A caller that half closes its connection at a busy machine may wait seconds for the other half.

**Tests.** `nobody_in_a_crowd_waits_long_…` and `a_crowd_may_come_from_many_addresses` in `crates/site/https/src/turns.rs`, `a_caller_who_is_turned_away_gets_an_alert` in `door.rs`, and those in `lateness.rs` and `departures.rs`.
