# Meeting an overload before its queue is long

## The problem

With [a bound on the admitted rate](cheap-refusals.md), a site with a standby still answered thousands of calls late at twice its capacity, and served a third to two thirds of that capacity. A trace of each machine's queues showed why ([P3602](../bugs/P3602.md)).
