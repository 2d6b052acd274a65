# Chores: work that no caller awaits

**The problem.** Sweeps were paced for the processor alone, and lists were sent whole on a timer. On a line of 10 Mbit/s a backlog then put megabytes ahead of every reply's confirmation ([P2820](../bugs/P2820.md)), or more on the line than it carried, for good ([S2821](../bugs/S2821.md)).

**The decision.** One pacer for each node, in `crates/site/core/src/chores.rs`. A step sends each peer a part of a few kilobytes. The next waits until those are acknowledged, and as long again. Steps also go at 2 Mbit/s while no part is overdue, which keeps a far line busy. The sessions measure the bytes as they leave, so no chore estimates its own cost.

These options were weighed on paper, and only the chosen one was built.

| Option | Why not |
|---|---|
| A fixed rate | At 3 Mbit/s a million keys take two minutes to end even on a fast line, and a slower line is still flooded |
| One part for each round trip | At 150 ms that ends 850 keys a second, fewer than a site can issue |
| A window of bytes in each stream | It spares other lines, but a pair of the same stock still waits behind the list |
| A window for each peer | A site has one line, so twenty peers would queue twenty parts on it |
| Waiting for a silent peer | A revocation must erase keys while their other end is down. So a peer is waited for 2 s, once. |

## What is a chore

| Work | How it goes |
|---|---|
| Ending expired or revoked keys, and those that a slave has moved on from | 128 keys a step |
| Deleting deeds at the recorder | 256 a step, and one with each new deed, so that deeds go as fast as they are made |
| `Withdraw` | Once in a session |
| Naming strays | Once in a session, and again after 5 ms for each stray, between 5 s and 10 minutes |
| Partings, and visits | In rounds, of which the next begins only after the last part has gone |

Finding the keys that are due is no chore, since it sends nothing. At first it was, and a backlog then kept other keys past their lifetime ([K3094](../bugs/K3094.md)).

A deletion can be postponed because a successor already bears a stale deed: a new session leaves the old ones in place until its copy has ended. One that stands for an unsent change is not postponed, nor is that of any other fact.

Comparisons, deposits, lost keys and the copies for a recorder or a standby had acknowledged windows of their own. Calls can wait for them, so they stay as they were. The tests cover them with a lost disk and a new standby.

## At scale

These are the tests in `backlogs/bystanders.rs` with a larger `BACKLOG_BATCHES`, once each, in virtual time on lines of 10 Mbit/s. No bystander missed a rekey, and no role changed. Times are upper bounds, since the tests look seldom.

| Case | Keys | Erased within |
|---|---|---|
| Revocation, between sites | 1,000,064 | 78 s |
| Revocation, within a site | 307,200 | 120 s |
| Expiry, with and without a recovery node | 307,200 | 265 s |
| A move, and the slave's reading on | 256,000 | 100 s |
| A lost disk at either end, for 20 s, and a new standby | 1,000,064 | |

## What is left

- Many sources may name strays to one home at once. Each has one part in flight, so a hundred of them queue 400 kB on its line.
- When a slave moves a second time, its last home deletes all of its strays in one turn.
- A recovery node asks for the fates of 4,096 inherited keys at a time, once a second. That is 70 kB.
