# T560: the search takes two kinds of timely refusal for a hang

**Known issue.** The fault search can report a call as unanswered although a real machine would refuse it in time: when it has queued behind a long turn, or its client has gone on to a site's other machine.

**Found by** the fault search.

| Seed | Cause |
|---|---|
| 8796154032450 | A restarted node's first turn lasts 16 ms, and a call waits for 12 of them. The daemon would put that in the request's `queued`. The simulator leaves it at 0, so the refusal comes after 204 ms and not 192. |
| 9895689651336 | The same, at a site with a standby, where it is reported as an answer after 220 ms. |
| 10995189278042 | One machine refuses after 70 ms. The client has also asked the other, 50 ms in, which refuses after 192 ms. So the client waits for 242 ms, which the search excuses only while it takes the site for unsettled. |

Other changes have since moved the timing of all three. The second now shows [P1265](P1265.md), and the others must pass.

**Fix to try.** Set `queued` where `lend`, in `crates/lab/sim/src/world/host.rs`, puts a call in the backlog. With that the first two seeds pass. It moves the timing of every seed with long turns, so it was not done during the last check.

**Test.** `a_call_that_queues_behind_a_long_turn_…` in `crates/lab/sim/tests/scripted/slow_disks.rs` stages the first cause. The second has no test.
