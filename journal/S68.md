# S68: a machine gives way while its witnesses' disks hang, and pairs within the node stop

**Found by** a model testing the fix of [P29](P29.md), which made a machine give way while it can still serve. It is **open**.

**How it shows.** Two of a node's three witnesses have hung disks. Its active machine then syncs in 97 ms, and the standby in 10 ms. The standby takes over, and a pair within the node gets no key while the hang lasts, although the slow machine could still serve some calls.

**Cause,** from reading. Votes are kept in memory, so those witnesses still vote, and `could_win` counts them. A lease of serial numbers must be stored, so the new run gets none, and such a pair has no destination to borrow from.

**A fix to try.** Have a voter say in its tally whether its disk has stalled, and give way for a slowish disk only if a quorum's has not. A hung disk must still give way, since pairs with other nodes can borrow.
It was not tried: it needs a new field, and changes when every covered site hands over.

**Test.** `giving_way_for_a_slow_disk_does_not_stop_a_pair_within_the_node` in `crates/lab/sim/tests/scripted/readiness.rs`.
