# K2: a machine that had been taken over from vouched for spent key

**Found by** a model testing stale processes and old disks.

**How it showed.** An active machine was paused, and its standby took over and spent reserves. Every other machine went back to a backup, and the paused one woke. Keys were issued twice.

**Cause.** An active machine without its follower could send packets for another 50 ms. In that time it opened sessions with its restored neighbours, told them that its old reserve was unspent, and answered as a witness from old notes.

**Fix.** A packet that opens a session, or is to or from a witness, waits in the fence for a confirmation, as a reply does. Each answers a challenge or names a run of the peer, so the confirmation is later than the peer's start. The timer is gone.
A machine that is alone has no follower to ask: that is K11.

**Cost.** A round trip between the two machines for each new session and witness's message.

**Test.** The three `one_voice::a_machine_that_was_taken_over_from_*` scripts, and the search's seeds for roles, which catch the planted `VouchUnconfirmed`.
They first caught it by reused pad. K11's fix now prevents that too, so the simulator checks the rule itself: a machine with neither a follower nor the vote sends no such packet.
