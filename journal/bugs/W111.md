# W111: a move took its ceiling from a machine that its copy had outdone

**Found by** the fault search, in seed 5497578143885, with one second copy. The protocol before views failed it too.

**How it showed.** A master moved while the original of its old node was cut off, and two of that node's three witnesses were down. Its new node issued IDs below those that the copy had given it.

**Cause.** A node that had a lease was taken to know its own ceiling, with no word from its witnesses. Its copy had a later lease.

**Fix.** Every ceiling needs most of the witnesses. If one has noted a later lease than the node's own, the move waits, since that run may not know of it.

**Cost.** A move cannot finish while most of its old node's witnesses are silent. The original then says the same whether or not it has a copy, so nothing but a clock could do better.

**Test.** `a_move_takes_no_ceiling_from_an_original_…` in `crates/lab/sim/tests/scripted/moves.rs`.
