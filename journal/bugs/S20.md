# S20: small stores at both ends stopped a link for good

**Found by** a model testing the clients and connectors.

**How it showed.** With stores of 100 keys, of which the far one dropped the oldest, a link took in nothing after a few seconds.

**Cause.** Only the near store was emptied often, into the device client's memory. The far one overflowed before the block was offered, and each failure made the next block larger.

**Fix.** The device client holds no key. It says how often its store must be emptied, and the core draws and offers a block that often. Keys that were drawn during a failed fetch are dropped with it.

**Cost.** A sync at each end for each emptying: up to 50 a second for the smallest stores, and 5 for one of unknown size.

**Test.** `habits::small_stores_at_both_ends_*`, and `bugs/cases/s20_small_far_store.py`.
