# S68: a machine gave way while its witnesses' disks hung, and pairs within the node stopped

**Found by** a model testing the fix of [P29](P29.md), which made a machine give way while it can still serve.

**How it showed.** Two of a node's three witnesses had hung disks. Its active machine then synced in 97 ms, and the standby in 10 ms. The standby took over, and a pair within the node got no key while the hang lasted, although the slow machine could still serve.

**Cause.** Votes are kept in memory, so those witnesses still voted, and `could_win` counted them. A lease of serial numbers must be stored, so the new run got none, and such a pair has no destination to borrow from.

**Fix.** A run that has a lease, and has been asked for a key within its node, sends the witnesses its last note again once a commit has taken half of the time allowed (`probe.rs`).
They answer when they have stored it. Until a quorum has, the machine gives way only for a disk that is 100 ms behind the other, as before P29. Other sites hand over just as they did.

**Why it is safe.** A repeated note is what a witness gets whenever an answer is lost, and it passes the same fence. A machine that does not give way stays in step, and each reply still waits for both disks.

**What lost.** A voter could say in its tally that its disk has stalled. But an idle disk hangs unnoticed, tallies can be 3 s old, and the voter need not be the machine that stores the note.
Handing the rest of the lease to the successor would also cover a hung disk, but changes the rule that keeps IDs single-use.

**What stays.** A takeover for any other cause, or just before the witnesses' disks hang, still leaves such a pair without keys until a quorum can store a lease, as a restart does.

**Cost.** At most one more write a second at each witness, while such a site's active disk is slow. While it holds on, its pairs with other nodes lose the calls that P29 saved.

**Tests.** `giving_way_for_a_slow_disk_does_not_stop_a_pair_within_the_node` and `a_machine_holds_on_only_while_…` in `crates/lab/sim/tests/scripted/readiness.rs`.
