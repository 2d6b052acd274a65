# T1351: the search counts a key as kept by a second copy that no node has heard of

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

It is like [L78](L78.md), whose proof covers a slave that asks during the cut. L78's fix helps a slave that asks after a copy of a standby is heard again. This site has no standby.

**Fix.** When a slave is turned away, a copy's disk does not count if nothing that it sent has been let through since it was made. That is judged at that moment and not remembered, so a slave that asks once the copy has been heard is still owed the key.

**Tests.** `a_key_that_only_a_second_copy_has_is_owed_once_…` in `disks.rs`, and the seed in `crates/lab/sim/tests/search.rs`.
