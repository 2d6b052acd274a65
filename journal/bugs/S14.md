# S14: a voter remembered an incarnation from a wrong clock

**Found by** a model testing stale processes and old disks, in virtual time.

**How it showed.** A machine with a fast clock was active for a while, and both machines were then restored. When it failed, the voters called its rightful partner replaced, and the site stopped.

**Cause.** A voter kept each machine's latest incarnation for good, and nothing made a later history exceed it.

**Fix.** That memory is gone. A voter keeps the furthest position instead (L9), and says so in each answer. The active machine raises its number above it (L23), and the site counts as covered only once both disks are ahead.

**Cost.** None.

**Test.** `one_voice::a_history_that_was_abandoned_neither_stops_a_takeover_nor_outranks_the_present_one`.
