# P11: many uncollected keys slow a takeover

**Found by** a model testing the core. **Open,** with one of its two causes cut down.

**How it shows.** With 358,000 uncollected keys at a site, another pair's slowest rekey in a takeover took 0.5 to 1.1 s, against the 200 ms that is promised. With those keys collected it took 74 ms.

**Cause.** A profile of that takeover has 550 ms of CPU at the new active machine, and about 200 ms at the other node, which answers nobody meanwhile.

| Part | Now |
|---|---|
| Each end looked every listed ID up in one tree, entered it in a second and looked it up there | The two lists are walked once, side by side |
| The new active machine decodes every page, enters each key in the ledger and in its pair's quota, and faults that memory in | Open |
| If the other node has finished the whole backlog meanwhile, `reconcile` ends every key in the same turn. This is by the code, and was not timed. | Open |

Ending those keys in steps was designed and left out. Until its turn a collected key would count against its pair's quota, and could be recorded as expired.

**Fix to try.** No cheaper load is enough, since a stock may hold 5 million keys. The standby must keep the ledger built, and a session must bind new keys before old ones are compared.

**Test.** `bugs/cases/p11_backlog_slows_takeover.py`, which shows it by timing.
