# A gateway's chores take turns in a bounded share

**Problem.** Each revoked pair had a task that queued jobs of 1,024 rows, and sent 16 voids in a row. So a revocation stopped other pairs ([P2593](../bugs/P2593.md)), and one pair's old keys went before another's latest ([A2592](../bugs/A2592.md)).

**Rule.** A `Share` (`crates/site/gateway/src/share.rs`) runs one job at a time, in the order that they came, and then rests for as long as the job took. A job that takes over 100 ms goes on without its turn, since it is waiting for a silent machine.
A machine has one share for evictions, one for retrying peers' voids at its own holders, and one for the voids that it owes each peer.

Only the chosen options were built, so the others have no figures.

| Option | Verdict |
|---|---|
| One worker for each peer, with a cursor and a pause for each pair | The same order, with more state. A silent holder needs the same escape. |
| A task for each pair, with one job each at a fair lock | Chosen. The lock's queue is the round. |
| One order by age across pairs | A quiet pair's waiting key would stand behind a busy pair's collected ones |
| Priority for live jobs in the book's thread | A page of 1,024 rows would still be in their commit |
| Asking the gateway only whether voids are owed | A gateway that has lost its disk needs the IDs. With pages of 128 the repeat is cheap. |

**Wrong guess.** Keeping connections from failing pairs at the master's node looked enough for [P2596](../bugs/P2596.md). With 200 failing pairs behind a real far gateway, the voids of their failed exports filled the connections to the peer as well.
