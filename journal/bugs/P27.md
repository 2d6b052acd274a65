# P27: restarting the arbiters one at a time discarded every site's reserves

**Found by** a model testing the core.

**How it showed.** Each of three arbiters was restarted once the last gave 200 on `/readyz`, as the manual says. Every site discarded the reserves that it leads. It was new with [K11](K11.md)'s fix.

**Cause.** A restarted witness counts again only once a node has reached it and had a new stamp confirmed. That could take seconds, and `/readyz` did not wait for it.

**Fix.** A witness that starts calls the nodes that it serves at once, and is not ready until it holds each one's note first-hand. At first a [loan](../decisions/loans.md) made it ready all the same.
And a follower showed as ready while its active machine still waited, since it was told only of the lease. It is now told of the wait too.

**Cost.** A start takes a few round trips longer to show as ready, and 3 s if a node that it serves is down. Calls are served meanwhile.

**Test.** `sleepers::witnesses_that_each_restart_once_the_last_is_ready_cost_no_reserve` and `readiness::a_standby_too_waits_…`.
