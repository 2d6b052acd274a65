# T560: the search takes two kinds of timely refusal for a hang

**Found by** the fault search.

| Seed | Cause |
|---|---|
| 8796154032450 | A restarted node's first turn lasts 16 ms, and a call waits for 12 of them. The daemon would put that in the request's `queued`. The simulator leaves it at 0, so the refusal comes after 204 ms and not 192. |
| 9895689651336 | The same, at a site with a standby, where it is reported as an answer after 220 ms. |
| 10995189278042 | One machine refuses after 70 ms. The client has also asked the other, 50 ms in, which refuses after 192 ms. So the client waits for 242 ms, which the search excuses only while it takes the site for unsettled. |

Seed 12094628505843 had the last cause too. Its standby passed on the node's `catching_up` after 119 ms, and the other machine, asked 50 ms in, refused after 190 ms more.

**Fix.** A call that comes during a long turn has the rest of that turn added to its `queued`, as in the daemon. A pause adds nothing, since a stopped process does not see the call come.
And a client may wait past 200 ms only if one machine has refused, and the other is within its own 200 ms. That is the excuse `refused-by-one-machine`.

**Tests.** `a_call_that_queues_behind_a_long_turn_…` in `crates/lab/sim/tests/scripted/slow_disks.rs`. `a_client_may_wait_for_a_second_machine_…` in `deadlines.rs` shows that the excuse needs the refusal, and ends with the second deadline.
