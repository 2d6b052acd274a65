# P6: `shortage` with ample supply, just after a fault

**Found by** models testing applications' calls and heavy load. **Open.** The rule below was not attempted.

| It shows after | Cause |
|---|---|
| Dry links are healed | Floors follow a link's level, so an emptied link refuses until it has refilled, although its inflow exceeds demand |
| An empty disk | Restores claim a rate of 0, so their floor is below that of live traffic, and they take the inflow |
| Every node restarts | Stored key is rightly frozen, so this is a start on empty links |

It also showed after a second copy of a node. A stray copy no longer takes the node from its holder ([L10](L10.md)), and that case has no script here.

**What was tried.** For the restart, the simulator missed 912 rekeys. With no floors it missed 412, and with free detours 5,619. No known change passes that case.

**Fix to try.** Apply bands, rations and savings only while the load that is offered to a link exceeds its inflow. It will cost some fairness.

**Test.** `bugs/cases/p6_shortage_with_ample_supply.py`. The restart is expected to fail, and the other two show by timing.
