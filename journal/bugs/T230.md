# T230: the search excused a lost deed only with its first recorder's disk

**Found by** the fault search, in seed 8796113023222.

**How it showed.** A deed moved to a second recorder, which then lost its disk along with the node. No copy was left, but the search looked for a loss at the first recorder.

**Fix.** Keepers now have the deed too ([L235](L235.md)), so a recorder's disk excuses nothing. A deed counts as lost only if its last deposit went with a keeper's disk, and no other disk has it.

**Test.** `the_seeds_of_l230_to_l234_and_t230_pass` in `crates/lab/sim/tests/search.rs`.
