# S1740: a gateway's new link stops every peer's keys

**Found by** a model that added a link as an operator does, before the new node was installed.

**How it showed.** `add-link` exited with 0, and peers got 503 for as long as any keeper of the register did not run. A dead neighbour did the same.

**Cause.** After a change of keepers, each copied from all of them.

**Fix.** Half of the former keepers will do, with each of the gateway's machines. Those have every ID that was stored before the change, and store no more under the former list.

**Cost.** While one of the gateway's own machines is silent, or the copy has not been made since a start, the earlier rules hold. See also [S1742](S1742.md).

**Test.** `bugs/cases/s1740_link_to_a_node_that_is_not_running.py`.
