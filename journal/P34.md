# P34: disks within the limit refuse a third of the calls within a lone node

**Found by** a model testing the fixes to keepers. It probably came with [L33](L33.md)'s fix. **Open, and not attempted.**

**How it shows.** Every disk syncs in 70 to 85 ms. From 24% to 44% of rekeys between two applications of a node with no standby get `overloaded`. None does at 40 ms.

**Likely cause.** Such a call waits for its keepers' syncs and then for its own, which is more than the two that the limit allows for.

**Test.** `bugs/cases/p34_local_pairs_need_quicker_disks.py`, which fails by timing.
