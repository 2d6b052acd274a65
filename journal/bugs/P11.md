# P11: many uncollected keys slowed a takeover

**Found by** a model testing the core. With 358,000 uncollected keys at a site, another pair's slowest rekey in a takeover took 0.5 to 1.1 s. With those keys collected it took 74 ms.

| Cause | Fix |
|---|---|
| Both ends listed and compared every key before any was bound | They [compare sums](../decisions/comparing-ledgers.md) in steps, while new keys are served |
| The new active machine decoded and indexed every key | A standby keeps the ledger built. It loads a page again once that has been left alone for a second or two. |
| A machine that handed over first freed its ledger | It does so afterwards, 1,024 keys every 3 ms |
| Up to 32,768 unissued keys were renumbered at once, which is 1.1 MB | One batch of 512 is in flight at a time |

**Not taken.** To load the ledger after the start would leave calls with a token waiting, since any stored key may be theirs.

**Result.** Two covered sites of real processes held 998,400 uncollected keys, and shared a proxy of 10 Mbit/s. Another pair rekeyed 20 times a second under tokens. These are its slowest rekeys, in one run each, on four cores of a very busy machine.

| | Hand-over at the source | At the destination | Kill at the source | At the destination |
|---|---|---|---|---|
| The first three fixes | 200 ms, late | 119 ms | Refused | 189 ms |
| All four | 69 ms | 22 ms | 142 ms | 76 ms |
| With views and recorders, and no tokens | 168 ms | 64 ms | 162 ms | 73 ms |

In the last run each line between two machines of different sites had its own 10 Mbit/s, and no call was refused.

**Cost.** A standby needs as much memory for keys as its active machine. After it has handed over, or been sent a whole copy, it takes at least 3 s for each million keys to build the ledger. A takeover within that time loads the rest first.

**Tests.** `bugs/cases/p11_backlog_slows_takeover.py`, and `a_standby_loads_a_backlog_in_short_steps_…` in `crates/site/core/src/stock/ledger/pages.rs`.
