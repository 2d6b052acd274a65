# P11: many uncollected keys slow a takeover

**Known issue.** With many uncollected keys, a takeover takes up to 0.8 s.

**Found by** a model testing the core. **Open,** with two of its three causes mended.

**How it shows.** With 358,000 uncollected keys at a site, another pair's slowest rekey in a takeover took 0.5 to 1.1 s, against the 200 ms that is promised. With those keys collected it took 74 ms.

**Cause.** A profile of that takeover has 550 ms of CPU at the new active machine, and about 200 ms at the other node, which answers nobody meanwhile.

| Part | Now |
|---|---|
| Each end looked every listed ID up in one tree, entered it in a second and looked it up there | The two lists are walked once, side by side |
| The new active machine decodes every page, enters each key in the ledger and in its pair's quota, and faults that memory in | Open |
| If the other node had finished the whole backlog meanwhile, `reconcile` ended every key in the same turn | A source ends 2,048 every 2 ms. A destination still ends them at once, or it would deliver them. |

During those steps nothing expires, and no pair is refused for its quota, since both would count keys that were collected.

**Since then,** ledgers are [compared by sums](../decisions/comparing-ledgers.md) in steps, while new keys are served. The load is what is left, and [a patch](../unfinished/ledger-at-the-standby.md) has the standby keep the ledger built.

**Test.** `bugs/cases/p11_backlog_slows_takeover.py`, which shows it by timing. The steps have `a_backlog_that_was_collected_during_a_partition_…` in `scripted/supply/recovery.rs`.
