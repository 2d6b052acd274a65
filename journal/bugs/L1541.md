# L1541: a node that cannot wait for a recorder loses its last audit entries with its disk

**Known issue.** A node with no standby serves on while it reaches no recorder, or while that is 75 ms away or more and takes 170 ms to answer with its sync. If it loses its disk before a recorder has synced the copies, no trail says who got those keys. With a far recorder that takes a crash there too, within one sync of the reply. A standby avoids both.

**Found by** a model reading the fix of [L1260](L1260.md), of which this is what is left.

**Cause.** `are_entries_copied` lets a reply go if the node is alone, or if `Session::is_too_far`. Both rest on timers: one for the recorder's silence, and one for two late syncs in a row. A full or lossy line can make those late too.
No alarm tells of a recorder that is too far. A backlog is also lost if the trail's retention drops it first.

**Why it is not refused.** A call has 190 ms, and no second disk can answer in that time. Refusing would stop a node that is cut off from giving its slaves the keys that their masters already have.
With a far recorder it would refuse every call for as long as the layout stands, as [S460](S460.md) does to some: 6 of 400 seeds with slow disks then had a pair refused for good, against 2 ([the decision](../decisions/copying-the-trail.md)).

**Fix to try.** Have `--check` refuse a node whose witnesses are all that far, unless it has a standby. That needs round trips and sync times, which the map does not hold. It would leave the node that is cut off, as in [L782](L782.md).

**Test.** `who_got_a_key_would_outlive_the_disk_of_a_node_that_did_not_wait_for_its_recorder` in `crates/lab/sim/tests/scripted/trail.rs` expects both losses.
