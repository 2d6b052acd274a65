# L78: after a restore of every node, a key that only a stray copy of a standby has is not found

**Found by** the fault search, in seed 3299424886232. It is **open**, and has been shown only in virtual time.

**How it shows.** A standby's disk is full, so a second copy of it follows the active machine instead. A key is acknowledged. Then every machine but that copy, voters too, goes back to a disk from before the key.
The two restored machines pair up and serve, and the slave gets 400. The copy has the key, and goes on waiting for a role.

**Cause.** Two machines that reach each other need no vote, so neither learns that a third process has a later disk. The restored witnesses call neither disk old.
Without the copy this is the loss of both nodes' disks, which no node can make good. The threat model counts a copy that has *stopped* as a lost disk, and the search does the same. This one has not stopped, so the check was left as it is.

**A fix to try.** A voter hears the copy's position in its claims, and could pass it on, so that a pair whose disks are behind it answers `catching_up`. One voter's false word must not stop a node.
Or have a waiting copy stop once the original has a role, and count it as lost. Neither was tried.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
