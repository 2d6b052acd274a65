# S561: a normal slave's backlog is slow to follow it

**Found by** the last check's fault search: `keybraid search --seed 3298607883463`.

**How it shows.** A shielded pair takes 5 kB a second, and its slave collects up to 7 s later. The slave then moves three hops away, over links that make 2 to 5 kB a second.
It has its last key 38 s after the last fault, and the search allows 30.

**Cause.** Past their first 2 kB, such keys go as ordinary traffic of their class. But they claimed to be getting 40 kB a second, whatever they got. So they left each link the widest band, and the thinnest held 16 kB, or 10 s of its key, while the slave waited. Seed 97023301 showed the same for a bulk slave.

**Fix.** They claim the rate at which they have gone in the last 3 s. Both seeds now pass.

**What failed.** Over a stock's 10 s the claim rose too slowly, and a modest pair of the same class lost two more calls in the first 3 s.

**Cost.** Links hold less while a backlog crosses them: about 1 s of key in the test, against 5. A backlog that the links cannot make in 30 s still takes longer, as in [S60](S60.md).

**Tests.** `a_moved_slaves_backlog_leaves_little_link_key_idle_…` in `crates/lab/sim/tests/scripted/restoring.rs`, and `the_seeds_of_s561_pass` in `crates/lab/sim/tests/search.rs`.
