# K25: a restart forgot which of a device's keys might be repeats from 0.1.0

**Found by** a model testing the core, from reading.

**How it showed.** First in a unit test. A device had begun to repeat a block that release 0.1.0 cut short, and its node restarted. The rest of the block was then taken for fresh key, and would have been pad a second time.
A model testing the fixes then showed it on real processes, in one run each: 925 repeated device keys were taken in before the fix, and none after.

**Cause.** [K23](K23.md)'s count of the keys still to drop was only in memory. The leader strikes them before it names a block, so the follower has no count of its own.

**Fix.** The count is stored whenever it changes, in a record of its own, which goes when it reaches 0.

**Cost.** A sync for each draw while keys are being dropped.

**What is left.** A crash between the draw of a block's first IDs and that sync loses all sign of them. The repeat then begins where the store has no trace, which is K23's limit.

**Test.** `spent::tests::the_keys_that_follow_a_repeat_of_a_block_that_the_first_release_cut_short_are_left_out`, with restarts.
