# S1352: a source asks its keepers the same question at every answer

**Known issue.** A site that has lost its standby can send `Check` to its keepers again at each answer, without a pause, just after two of its witnesses have lost machines. Only the simulator has shown that, past the fault budget. Whether it ends is not known.

**Found by** the fault search, in seed 3298734885356.

**Promise broken.** The nodes recover from any faults, with no storm of packets.

**How it showed.** Site 1's first machine has gone back to an old disk, and its second is stopped at 5.23 s. At 6.221 s, node 0 and the active machine of site 2 are killed.
From 6.261 s, node 1 sends a new `Check` as each `Checked` arrives, first to node 2 and then to node 3 too. Those stocks supply the pads for its own pairs. More and more questions are under way at once.
The search stops at 6.349 s, after about 20,000 to each node.

**Cause.** It was not found. `ask_since`, in [`check.rs`](../../crates/site/core/src/stock/check.rs), should repeat a question only after 20 ms, or for a later call or rival. Far fewer calls came than questions.

**Fix to try.** Find what makes it take each answer for too old. Also allow only one question under way for each 20 ms.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` expects the failure.
