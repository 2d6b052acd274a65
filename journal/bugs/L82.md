# L82: a copy that led nobody could overwrite its partner's later disk

**Found by** the fault search, in seed 1100421631783, as two copies that both went on. A model reading that run saw the loss, and a script showed it. It has been shown only in virtual time.

**How it showed.** A second copy of a machine outranked a standby that could not hear it, and so became active with no follower and no node. The original then led that standby, and acknowledged a key.
The original crashed while the voters were out of reach. The standby offered itself to the copy, which overwrote it, and the slave got 400. No disk had been lost.

**Cause.** A machine resumes with a partner whose life it has seen before, since that one cannot have served. But it can have *followed* another process meanwhile, and nothing compared the disks again.
Nor was the copy stopped: it did not wait, so it asked for no seat, and it ran no node, so no peer saw a rival. Only the voters refused it, up to 3 s later.

**Fix.** An active machine with neither the vote nor a follower steps down when its partner's disk is later than its own. A machine in a session answers the position of any other process that is behind it with its own.
So such a copy steps down within 50 ms of the original's first commit, and is then stopped as a waiting one is.

**Why it is safe.** Stepping down issues nothing, and is what the machine did 300 ms later when its partner had a new life. Without the vote a machine is active only because its disk was at least as far as its partner's, which gets commits only from it.
So the rule strikes only one that another process has overtaken. A lone machine is left out, since the voters have judged its disk.

**Cost.** None measured.

**Tests.** `a_copy_that_leads_nobody_stops_…` and `nor_does_it_overwrite_…` in `crates/lab/sim/tests/scripted/copies.rs`, and the seed in `crates/lab/sim/tests/search.rs`.
The new rule also stops a machine whose partner served and restarted, so the script for the planted `ResumeAfterTakeover` now empties that partner's disk too.
