# Gathering calls past capacity

## The problem

At twice capacity, `bench overload` served 35% of capacity, and 0.2.0 served 46%. The goal is 70%. Few rekeys were late: the cores were simply full.

A refusal costs about 30 µs, half of it in the kernel, and a rekey 116 µs in the closed loop. That alone allows 65%. But the admitted rekeys cost an estimated 175 µs each.
They pass in a trickle between refusals, so each pays for much of a commit, a confirmation and their wakings, at three or four nodes.

## Options

Each cell is three runs of `bench overload --duration 10`. The three designs ran at the same time, on ten cores each of one 32-core AMD EPYC, with the nodes on two of those.

| Design | Served, of capacity | With standbys | There, calls over 200 ms | There, critical rekeys refused |
|---|---|---|---|---|
| As it was | 31%, 40%, 34% | 36%, 35%, 37% | 6.7%, 5.6%, 6.1% | 160, 157, 431 |
| **Under pressure, calls go to the engine at ticks 10 ms apart** | 44%, 52%, 51% | 49%, 30%, 31% | 6.7%, 5.1%, 8.1% | 206, 432, 827 |
| Also refuse all normal calls after 30 ms more of queue, not 70 | 51%, 45%, 63% | 31%, 42%, 39% | 12.2%, 6.0%, 8.3% | 976, 381, 503 |

Without standbys no call took over 200 ms, and one critical rekey was refused, in a run of the second row. That row is kept, for nodes with no standby only.
The third is within the noise of it, and would refuse more of a harmless burst.

Ticks of 16 and 30 ms, and gathering only masters, ran one after another on a host whose speed drifted more than twofold. Those runs settle nothing.

With standbys the likely loop is in the client, which puts a `dec_keys` to both machines after 20 ms, when the steady queue is 25 ms. That was read in the code, and not tested.

## Where else the time goes

**A quiet rekey.** Tidewater at half load woke the nodes' main threads 9.4 times for each rekey, and their disk threads twice, apart from waits within a sync. The floor with a recorder is 8 for the main threads:
the request, the recorder, its answer and the sync, at each end. So only cheaper wakings, or a protocol with fewer, could give 0.7. Three fifths of the time is in user space, and no function has much over 1%.
The one exception was a task that span once the engine had ended, which was mended. The order of functions in the program, and fat LTO, were not tried.

**Handshakes.** `bench handshakes` needs 12.5 to 13.5 of its 16 cores, and a handshake cannot be refused cheaply. On a fast host 0.2.0 missed 17,718 of 18,000 with cores to spare, for a reason that was not found, and today's code missed none.
On a slower one today's missed 9,510 and 8,772 of 15,000, and 8,897 and 10,947 with one thread for each node's door. So more threads there gain nothing measurable on a full host.
They are kept for a hub with slow links, whose one thread would need an estimated 7 s for 11,000 callers.

**Keys within a node** are the worst kind of call, at 46% of the rate between two nodes, or 64% for each core. One node serves both ends, and each key also goes to its keepers.
About 5% of that node's time goes to looking at waiting replies' deposits again in each turn. That was left, since looking less often delays the repair of a lost deposit.
