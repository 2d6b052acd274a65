# A dashboard that knows who is going without

The headline came from the last second's refusal rate. An application that was refused every 10 s left it green half of the
time, and a network with every node dead read "No requests".

| Option | Outcome |
|---|---|
| Hold the red for a while in the page | Not built. It names nobody, a page opened later misses it, and no one time suits every pair. |
| Use the alarms | Not built. Only shortage and quota have one, and they are about nodes, not pairs. |
| Each node remembers the pairs that it refused, until it serves them | Chosen. A node that refuses nobody pays one atomic load a call. |

The cost: a pair that is refused once and never asks again keeps the headline red for 10 minutes. A dead node reports nothing,
so the directory says whether it has applications.

A cut link's time until dry counted up because it was the pool over the present spending, and routing moves the spending away.
It is now the pool over the fastest drain since the failure, and is marked as a least time.

## At 1,000 real nodes

Refreshes were quick, and the faults were in the layout. A long headline wrapped to four lines, and the map's new size reset
its zoom. 299 dead nodes, each enlarged and labelled, were one blot. Their rows pushed the refused pairs and the other causes
out of sight. These were mended, but that network was not started again to see them.

## The cost of one enrolment

`admin --offline enrol` with 1,000 nodes and 100,000 applications, in release builds on an idle 32-core machine. Each figure is
the median of three runs of five.

| Build | Time |
|---|---|
| 0.1.0 | 0.17 s |
| With signed editions and transactions (6f022b3) | 0.56 s |
| Parsing only changed lines, three jobs at once, and no Unicode work on ASCII names (2077194) | 0.44 s |

That removed a third of the extra time, not the half that its commit's subject claims. The profile of the slower build was flat. Each change still
reads every node's settings and certificate to sign them, links two files into every bundle, and syncs each bundle's folder.

## Cost at 1,000 nodes

With 1,000 real nodes and 2,200 links on one busy 32-core machine, at 450 rekeys a second, a refresh took 45 to 95 ms and 650 kB.
The page kept Chromium's main thread 36% busy, with no GPU.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/monitoring.md#the-dashboard) leaves out.

Those who are going without include a pair that got a 503, until either of its node's machines has served it for 15 s, it has been silent for twice the time between its refusals (30 s to 10 minutes), or the caller is moved or revoked. A machine that cannot store its partner's trail, as when it is cut off or its disk hangs, still lists the pairs that the partner serves.

Rates cover the last 8 s, and supply also falls when reserves are full. A node reports up to 64 rows of refusals, names 256 pairs in each, and counts up to 10,000.
"Time until dry" lists links that spend over a tenth more than they get, have lost their supply, limit a refused pair, or hold under a second of key.
Traffic moves between links, so a link gets a time only where a site has no supply left.
