# P1226: a call over the quota waits, and is told `overloaded`

**Found by** a model testing the fixes to stops and refusals.

**Promise.** A call over the quota gets [`quota`](../../docs/api.md#errors) (SVC13), at once (B8).

**How it showed.** A pair with a quota of 100 asked for 128 keys, at a site 20 ms from all others. Alone, each such call got `quota` in 1 ms. Beside four streams of the pair's single keys, which were all served, 9 and 13 of 33 got `overloaded` after 190 ms. Release 0.3.0 gave all 33 `quota` at once.

**Cause.** The fix of [S1060](S1060.md). `Queues::is_held_up` (`crates/site/core/src/service/queues.rs`) is true while any reply of the pair is queued, not only one that filled the quota. Every reply within a node is queued.

**Fix.** The refusal waits only for a reply that filled the quota.

**Cost.** None is expected. It was not timed alone.

**Test.** `a_batch_over_the_quota_waits_for_no_reply_that_left_room`, in virtual time. It replaces the finder's script, which showed the bug in 3 of 4 runs.
