# S1003: a retry waits for a mask that will never come, although the former home has the key

**Found by** a model testing the core, in a record of retries under random moves and faults.

**Promise broken.** A token holds through a lost disk or a move (`docs/api.md#lost-replies`), within the fault budget.

**How it showed.** Alice got a key for Anna under an `Idempotency-Key`. Both were at west, with east as their recovery node. After `evacuate west --to east`, east restarted with an empty disk.
Every machine was ready, but her retry got only `catching_up` for the 15 s that it was tried, in 3 runs of 3. Anna could collect the key. If east keeps its disk, the retry is served.
It first showed with an evacuation to a third site, which was later recovered at that node.

**Cause.** `salvage` (`crates/site/core/src/stock/salvage.rs`) rebuilds the key from its wrap if the deed names this node as heir, and asks the holder only if that says `Gone`. With no mask, `rebuild` says `Awaited`.
West sends masks only to its present applications' recovery nodes (`machine/recovery/masks.rs`), and it has none left.

**Test.** `bugs/cases/s1003_retry_awaits_a_lost_mask.py`.

**Fix.** A node that lacks the mask asks the holder.

**Cost.** The key crosses the links to the new home, where a rebuilt one's pads would have. It was not timed.
