# W44: a moved master's IDs went back after a quick restore of every disk

**Found by** the fault search, at seed 3298534883428, once it mixed quick restores with the faults of roles ([T2](T2.md)).

**How it showed.** A master left a node that had restarted often, and got keys at its new home. Every disk was restored a second later, and the master got the same serial numbers again.

**Cause.** No lease may begin beyond the clock's bound, where a start with no records begins ([W11](W11.md)). But the wait for that looked only at the node's own next serial, and not at the floor of a master that has moved there.

**Fix.** It waits for whichever is higher.

**Cost.** A master that moves just after a blackout or a crash loop waits up to 2.1 s for its first key.

**Test.** `leases::a_moved_masters_ids_rise_when_every_disk_goes_back_just_after_the_move`.
