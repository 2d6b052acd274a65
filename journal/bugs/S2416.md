# S2416: a large network on stalling hosts misses rekeys, and changes roles needlessly

**Known issue.** [The last run](../measurements/continent.md#again-after-050) of 1,000 nodes missed 2.3% of local rekeys and 17% of far ones, with 279 takeovers for 93 kills of sites, and two calls hung. Revocations and moves doubled the machines' CPU, and one batch of changes took 15 s. A first stall of 60 ms still costs a site its cover for a moment.

**Found by** a model, in [a run on sixty hosts](../measurements/continent.md#again-before-050).

**Causes.** Most misses fell while revocations were sent ahead ([P2437](P2437.md), [S2300](S2300.md)). The other 1.4% is not traced. In 7% of a host's seconds an echo took 60 ms, and an active machine gives up on its standby after 48.

**Fix, in part.** A partner whose message came 40 to 75 ms late gets 25 ms more for the next 30 s. In the simulator, holds of 60 ms at either machine's interface, 3 s apart, cost the site its cover 40 times of 40. Now only the first does, and the standby needs no copy then ([S2417](S2417.md)).

**Cost.** In those 30 s a real takeover is 25 ms later. [The decision](../decisions/stalls-and-silence.md) has the figures on lossy lines.

**Tests.** In `crates/lab/sim/tests/scripted/standbys/stalls.rs`, `lines_that_have_held_messages_for_60_ms_cost_no_cover_when_they_do_so_again` fails without the fix, and `nor_would_the_first_time` is expected to fail.
