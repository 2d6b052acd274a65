# T230: the search excused a lost deed only with its first recorder's disk

**Found by** the fault search, in seed 8796113023222.

**How it showed.** A deed moved to a second recorder, which then lost its disk along with the node. No copy was left, but the search looked for a loss at the first recorder.

**Fix.** Past the fault budget, a wrapped key is also excused if the search saw it leave with its node's disk, and the deed's last copy leave at the moment when its holder got another disk. The loss itself is [L235](L235.md).

**Test.** `the_seeds_of_l230_to_l234_and_t230_pass` in `crates/lab/sim/tests/search.rs`.
