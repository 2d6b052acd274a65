# A thousand nodes in three regions

## The question

Do 1,000 nodes with standbys serve 50,000 pairs for ten minutes with no local miss, in three regions up to 150 ms apart, while a process is killed every second and the
directory changes? And does a revocation then hold at 99% of the machines within a second?

One 32-core machine cannot say. The network is about 1,770 processes, which need more cores and memory than it has, and its kernel cannot delay packets. The simulator has no
TLS, no real disks and no operator. [The last such run](far-news.md), in one region and with no changes, missed 0.1%, mostly while its 20 hosts' network was full.

## The method

`python3 -m journal.measurements.continent` has four steps.

| Step | Does |
|---|---|
| `prepare` | `generate continent --nodes 1000 --pairs 50000`, with a `node-kill` of a random node's active machine each second, for 5 s. `bundle --region` spreads it over the west, the east and overseas. |
| `host` | `drill --host`, and `load` for a share of the region's masters. It notes when each machine's files first hold each edition, and times a sleep, a sync and an echo from the next host. |
| `changes` | Feeds `admin batch -` enrolments (60%), revocations (30%) and moves (10%). Each second, one application calls both machines of its node from 2 s before its revocation to 8 s after. |
| `report` | `check` over every history, and the time from each `revoke` line until the machines held it |

A generator plays both applications of a pair, so a far slave's call crosses to its region, and that round trip is part of its wait.
