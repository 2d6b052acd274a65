# S561: a normal slave's backlog is slow to follow it

**Known issue.** A normal slave that moves with a large backlog can get `catching_up` for its last keys for over 30 s. None is lost.

**Found by** the last check's fault search: `keybraid search --seed 3298607883463`.

**How it shows.** A shielded pair takes 5 kB a second, and its slave collects up to 7 s later. The slave then moves three hops away, over links that make 2 to 5 kB a second.
It has its last key 38 s after the last fault, and the search allows 30.

**Cause.** Traced only in part. Past their first 2 kB, such keys go as ordinary traffic of their class, so as not to starve other pairs. Unlike in [S60](S60.md), that is no plain shortage: late in the wait, the links of one lane hold 26 kB or more.

**Test.** `a_moved_slaves_backlog_would_follow_it_…` in `crates/lab/sim/tests/search.rs`.
