# W67: a moved slave's old node gave a final 400 for a live key

**Found by** a model testing the core on real processes. The old node was cut off, or back in touch and about to take the edition with the move.

**Cause.** It took any ID below its stock's last for finished. But all of a source's stocks share its serial numbers, so a key that was bound ahead for the new home can lie below that. And the source's word counted although the source knew of a move that this node did not.

**Fix.** A node denies a key by itself only if this run has held it. Otherwise the source must answer a question sent after the call, and know of no more moves than this node.

**Cost.** A node remembers 1,024 ranges of serial numbers for each stock. A call for a key that was finished before those, or before a restart, takes a round trip, and gets 503 in place of 400 while the master's node is out of reach.

**Test.** `a_home_that_has_not_heard_of_its_slaves_move_does_not_deny_a_later_key` in `crates/lab/sim/tests/scripted/delivery/absence.rs`.
