# P2428: far past capacity, refusals take the machine from callers that ignore its hints

**Known issue.** At twice its capacity, a site serves about 40% of that capacity in time to callers that ignore `Keybraid-Pause-Ms` and retry at once, and at five times little but critical pairs. With standbys on the same cores, our own clients can get as little as half, and a few critical calls can be refused. Without standbys the result [is erratic](#since-bursts-are-spared), and critical rekeys can be late.

**Found by** `bench overload`. A model that studied overload traced it.

**Cause.** A refusal takes about 32 µs, of which the kernel and TLS take 16, and a rekey about 156. So what is served is `(cores − offered × 32 µs) / (156 − 32 µs)`, whatever rule admits it.
With standbys, callers ask the other machine after 50 ms, which doubles a peak's first second.

**Fixed in part.** Our clients now pause when asked to ([P2670](P2670.md)).

| Served in time, a second | 0.5.0 | Now |
|---|---|---|
| A closed loop | 13,909; 14,612 | 14,711; 14,204 |
| 30,000 offered by our clients | 3,250; 3,427; 3,879 | 8,977; 9,777; 6,268 |
| 60,000 offered by our clients | 2,155, with 9.9% of calls late | 7,729, with 1.1% late and 99 critical rekeys missed |
| 30,000 offered by callers that ignore the hint | 6,640; 4,747; 2,466 | 14,643; 7,300; 1,222 |
| 20,000 offered by our clients, with standbys | 5,581; 4,666; 6,755 | 5,236; 4,046; 6,531; 5,898 |
| There, calls over 200 ms | 2.1%; 0.5%; 0.5% | **3.4%; 5.3%; 2.5%; 4.3%** |

`bench overload --idempotent` served 71% of a capacity of 13,009 in one run, with no late call, and was normal after 1.4 s.

The nodes had two cores, on a host whose speed drifted twofold. The fourth row is that noise. On one core, at five times capacity or more, callers that ignore the hint were served 2% and 3% of it.

**A lead on the last row.** Clients now make conditional tries at the other machine ([P2433](P2433.md)), which no budget limits, and a starved standby can take its partner for silent. The median share of late calls was 3.6% in 14 runs with those tries, and 0.4% in 12 without. The ranges overlap. A standby now serves such a try only if it takes over ([P2435](P2435.md)), and this was not measured again.

**Tried.**

| Attempt | Result |
|---|---|
| No conditional try for 2 s after `overloaded` | 3.8% and 3.2% late. The harm is done before the first refusal. |
| Also putting `overloaded` to the other machine only once it has lasted 1 s | 5.4% and 4.9% |
| Also a pause that rises a third as fast | 0.6% and 5.9% |
| [A bound on the calls in progress](../unfinished/P2428-bound-calls-in-progress.patch), in place of a share refused at random | In the study, no more was served, and it refused calls below capacity. Not mended. |

That patch is for release 0.5.0.

**Fixed further** by [cheaper refusals and a bound on the admitted rate](../decisions/cheap-refusals.md), which has the later figures. Retrying callers went from 9% of capacity to 43%. A refusal still costs 1.5 times what the kernel and TLS need.

[Meeting an overload earlier](../decisions/meeting-an-overload.md) gave our clients 50% to 88% with standbys, and retrying callers nothing. [The sum](../measurements/past-capacity.md#what-stands-in-the-way) allows those about 42%.

**Cost.** A caller that retries in spite of a pause waits up to 160 ms for each refusal, and can go 15 s without a key while the overload lasts.

**Test.** `refusals_take_the_machine` in `bugs/cases/p2428_far_past_capacity.py`. The tests in `throttle.rs` and `insistence.rs`, in `crates/site/node/src/key_service`, hold what is fixed.

## Since bursts are spared

[The release's benchmark](../measurements/release-0.6.0.md) served 64%, 69% and 26% of capacity, and missed 415, 0 and 589 critical rekeys, where 0.5.0 missed none. The lead model then ran `bench overload --duration 10` in turns on ten cores, before and after the last fixes:

| Build | Served, of capacity | Median, ms | p99, ms | Calls over 200 ms | Critical rekeys missed |
|---|---|---|---|---|---|
| `533d7285` | 69%, 69%, 77% | 26, 26, 22 | 204, 157, 193 | None | None |
| `8d9980bd` | 81%, 63%, 50% | 105, 37, 94 | 296, 284, 480 | 0, 246, 822 | None |

So those fixes made it worse, probably [P3606](P3606.md)'s, which waits 0.2 s before it takes a rise for an overload. Pairs that each have one call in flight may then never show a lasting rise, or a queue of 75 ms. That is a guess, and this part has no test of its own.
The fix was kept, since without it a site with a standby sheds up to half of a burst that is below its capacity ([P4103](P4103.md)).
