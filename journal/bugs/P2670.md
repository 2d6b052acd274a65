# P2670: the project's client asks an overloaded node seven times in a second, so an overload serves almost no normal pair

**Found by** a model testing overload.

**Promise.** SVC27: past capacity only the excess is refused. Also B7.

**Takes** plain use: more calls than a node can serve, made through `keybraid-client`.

**Steps.** Answer one `new_key` with 503 `overloaded` and `Retry-After: 1`, as a node does.

**Expected** a pause of about a second, at a random offset. **Got** seven requests in 0.7 s, with pauses that double from 10 ms. It showed in four runs of four, and the control held.

**Harm.** A refusal takes a quarter of a rekey's CPU. `bench overload` never retries, so it hides this. I gave its generator the client's pauses, at 30,000 rekeys a second on two cores. In one run, keys delivered fell from about 7,800 a second to 3,200. After the first 0.4 s only the critical pairs were served in time, and 39% of calls took over 200 ms, retries included. Service returned 2.4 s after the peak. No key was lost.

**Cause,** traced. `Client::call` in `crates/client/src/lib.rs` heeds `Retry-After` only for `warming_up`, and has no jitter.

**Fix.** A machine that has shed too many calls for half a second adds `Keybraid-Pause-Ms` to `overloaded`. It steers that towards 0.3 refusals for each call admitted, up to 1 s. The Rust, Python and Java clients then refuse that pair's `enc_keys` themselves, for a half to one and a half times as long. They never hold back `dec_keys`, `status` or another pair.

Critical pairs and those with a guarantee get no pause. Calls that a slow disk or a far recorder has made late do not count, since their retries are served. With no hint, a client retries as before: a fixed second would make a passing refusal dear.

| Served in time, a second | 0.5.0 | Fixed |
|---|---|---|
| 30,000 offered | 3,250; 3,427; 3,879 | 8,977; 9,777; 6,268 |
| 60,000 offered | 2,155 | 7,729 |
| 30,000 offered by callers that ignore the hint | 6,640; 4,747; 2,466 | 14,643; 7,300; 1,222 |
| 20,000 offered, with standbys | 5,581; 4,666; 6,755 | 5,236; 4,046; 6,531; 5,898 |
| A closed loop | 13,909; 14,612 | 14,711; 14,204 |
| A closed loop, with standbys | 14,275; 13,393 | 10,732; 17,019 |
| 9,000 offered, with standbys | All; all | All; all |
| 12,500 offered, which is about capacity | 11,030; 9,308 | 12,000; 6,052 |

Each is a drill of 6,000 pairs, or 1,000 in a closed loop, with the nodes on two cores. Runs alternated, but the host's speed drifted twofold. The third row shows that noise, since nothing changed for those callers. So only the first two rows show a difference.

With `drill --retry` at 30,000, our clients got 11,764 keys a second, and callers that ignore the hint 1,872, in one run each. What is left is [P2428](P2428.md).

**Cost.** A pair can be refused for up to 1.5 s after an overload has ended. Beside many callers that ignore the hint, our clients get less than their share, since the pause then stays at its longest.

**Tests.** `test_a_pause_holds_back_only_that_pairs_new_keys` in `crates/client/tests/suite/test_clients.py`, for all three clients, and those in `crates/site/etsi/src/client/pauses.rs` and `crates/site/node/src/key_service/pause.rs`.
