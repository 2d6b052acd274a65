# S70: two copies of a machine both go on, under different lists of witnesses

**Found by** the fault search, in seed 4398936511306. It is **open**, and has been shown only in virtual time.

**How it shows.** A second copy holds a node whose own machine has an empty disk. That machine stops, as it should. The node is then given witnesses that share none with the old list, and the machine is restarted.
Both processes now run for as long as the copy is left. The seed breaks no other check.

**Cause.** A disk with no list takes the one in its settings, whose witnesses hear it first, and call the copy replaced. The copy still goes by the old list, whose witnesses call the other replaced.
Each heeds only the list that it has in force ([`replaced.rs`](../crates/site/core/src/machine/replaced.rs)), and the copy cannot change lists, since the new one does not answer it.

**A fix to try.** Let a process also stop on the word of half of the list that it is changing to. Two copies that are both in mid-change could then both stop, so it needs a search of its own. It was not tried.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` in `crates/lab/sim/tests/search.rs`.
