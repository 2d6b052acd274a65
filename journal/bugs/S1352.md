# S1352: a source asks its keepers the same question at every answer

**Found by** the fault search, in seed 3298734885356.

**Promise broken.** The nodes recover from any faults, with no storm of packets.

**How it showed.** Site 1's first machine has gone back to an old disk, and its second is stopped at 5.23 s. At 6.221 s, node 0 and the active machine of site 2 are killed.
From 6.261 s, node 1 sends a new `Check` as each `Checked` arrives, first to node 2 and then to node 3 too. Those stocks supply the pads for its own pairs. More and more questions are under way at once.
The search stops at 6.349 s, after about 20,000 to each node.

**Cause.** It was not in `check.rs`, as first guessed. A retry for a bare key orders pads, and the order is refused as soon as its `Check` is answered. Each packet has the waiting retry looked at again, and each new order sends a `Check`. The seed made 39,815 orders.

**Fix.** A retry orders pads at most once in 20 ms (`awaits_wraps`, in [`wrapping.rs`](../../crates/site/core/src/stock/local/wrapping.rs)).

**Cost.** Such a retry may get its pads up to 20 ms later.

**Test.** `a_retry_that_can_get_no_pads_raises_no_storm` in `scripted/standbys/exposed.rs`, and beside it the same with the fix taken out. The seed's course has since moved, so it no longer shows the bug.
