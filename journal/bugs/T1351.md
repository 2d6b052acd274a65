# T1351: the search counts a key as kept by a second copy that no node has heard of

**Known issue.** Past the fault budget, the search reports a key as wrongly lost if both of its nodes have lost it, while a second copy of one still runs with it but has been cut off since it was made.

**Found by** the fault search, in seed 2199223255566, for five keys.

| Seconds | What happens |
|---|---|
| 20.01 to 20.55 | Node 2 issues the keys, for a slave at node 0 |
| 20.71 | Node 2 is cut off |
| 20.77 | A second copy of it starts, behind the same cut |
| 21.80 | Nodes 2 and 0, and the recorder, go back to their disks of 20.00 |
| 22.558 | The restored node 2 connects, and compares ledgers with node 0 |
| 22.563 | The slave gets `NotFound` |
| 22.571 | The copy first connects, and raises `second-copy` |

**Cause.** `Sighting::look`, in [`disks.rs`](../../crates/lab/sim/src/search/disks.rs), counts a copy's disk until that copy has stopped. But when the slave asks, every node that can be reached has the same disk and messages as if there were no copy. The search excuses that history, as `LostWithBothDisks`.

It is like [L78](L78.md), whose proof covers a slave that asks during the cut. L78's open part is a slave that asks after the copy is heard again. This site also has no standby.

**Fix to try.** Count a copy's disk only once another node has heard from that copy.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` expects the failure.
