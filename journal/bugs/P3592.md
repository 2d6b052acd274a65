# P3592: a site with a standby can refuse late while it stores the deeds of a backlog

**Found by** the fault search, on seeds 9895696050296, 14293745361168 and 14293745361252.

**Promise.** An answer within 200 ms.

**How it showed.** About 220 ms after both machines had restarted on old disks, calls got `catching_up` after 201 to 224 ms.

**Cause.** The new active machine takes all that its recorder has sent in the turn in which its node starts, and its standby stores that as one commit. In the three seeds that was 28,000 to 48,000 writes, and turns of 20 to 50 ms. A call whose 192 ms ended in such a turn was refused after it. A node with one machine takes its facts in steps.

**Fix.** While a machine holds such facts, or part of such a commit, it refuses its calls sooner by 4 µs for each record, less the 8 ms that it has to spare. Those calls could not have been served in time.
Taking the facts in steps would be better, and was not tried: a paired machine runs no node until it has won, and its first commit must hold them all.

**Cost.** Above 2,000 records a call can be refused that a quick host might just have served. The turn is as long as before, so a call that comes during one of over 200 ms is still late. The third seed still has one late call, at the end of a copy ([P4021](P4021.md)).

**Tests.** `a_site_with_a_standby_refuses_in_time_although_it_stores_a_backlogs_deeds_in_one_turn` in `crates/lab/sim/tests/scripted/backlogs/lost_disks.rs`, and `the_seeds_of_p3592_pass` in `crates/lab/sim/tests/search.rs`. The latter has the first two seeds. Both were seen to fail without the fix.
