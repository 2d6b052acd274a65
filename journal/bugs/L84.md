# L84: an old process of a machine won the vote as its partner paired with a later copy

**Found by** a model testing the fix of [L78](L78.md), on real processes.

**How it showed.** Only a copy of the standby had a key. The restored first machine followed that copy, as it should. Within a few milliseconds the standby's old process became active too. The copy was stopped, and the slave got 400.

**Cause.** The old process got no offer, so it heard no partner, and claimed. Restarted voters count both machines as granted. The first machine gave its grant back as it followed the copy, and a voter cannot tell two processes of one side apart.
Until the copy had given its own back, the old process seemed to hold the grants.

**Fix.** A machine answers the position of a process that another has outdone with `Outdone`. That one withdraws any claim, and makes none for 300 ms. By then it has been told again, or stopped as a second copy, or the later one has gone.

**Why it is safe.** It only withdraws and delays claims, which the vote allows at any moment. A process that has won already ignores it.

**Open.** An old process that reaches the voters but not its partner can still win in that moment, unless the copy has had cover, and so [tells the voters its position](L85.md). Having followers keep their grants until the voters know the new position would close it, but leaves a leader with a slow follower no way to go on alone. It was not tried.

**Cost.** None with one process at each machine, but for a claim that is up to 600 ms later just after a restart with an older disk.

**Test.** `a_process_that_its_copy_has_outdone_…` in `crates/lab/sim/tests/scripted/copies.rs`. The open case is `nor_does_one_that_reaches_the_voters_but_not_its_partner` in the same file.
It shows only the win. In its order of events the old process is then stopped, and the key survives.

**Closed by [views](../../docs/takeover.md#views).** Only runs are members, so a process that no view names has no title without its partner.
