# K975: a recovery node fetches a finished key again, and keeps it

**Found by** the fault search that loses a site in mid-call, in 2 seeds of 600. It has not been tried on real processes.

**How it showed.** One copy of the call was answered and read, which finished the key. The other was still waiting, and had the key fetched from its returned home again. That reply was dropped, and the key was still stored 27 s later.

**Cause.** The ledger's news that a guest is finished reached its visit only at the next tick, or when the key was sought elsewhere. A key that was rebuilt from its wrap in between was taken in again, and could be served as a marked repeat.

**Fix.** `Seeker::admit` takes that news first, however the key has come.

**Test.** `a_recovery_node_does_not_rebuild_a_key_that_it_has_just_finished` in `crates/lab/sim/tests/scripted/recovery/finished.rs`. The lost-site search's test no longer excuses such a key.

**Cost.** None in service or format. The news is taken sooner, and that was not timed.
