# P1226: a call over the quota waits, and is told `overloaded`

**Known issue.** While a pair within one site has other calls in progress, one that is over its quota can wait for 190 ms, and then get `overloaded` in place of `quota`.

**Found by** a model testing the fixes to stops and refusals.

**Promise.** A call over the quota gets [`quota`](../../docs/api.md#errors) (SVC13), at once (B8).

**How it showed.** A pair with a quota of 100 asked for 128 keys, at a site 20 ms from all others. Alone, each such call got `quota` in 1 ms. Beside four streams of the pair's single keys, which were all served, 9 and 13 of 33 got `overloaded` after 190 ms. Release 0.3.0 gave all 33 `quota` at once.

**Cause.** The fix of [S1060](S1060.md). `Queues::is_held_up` (`crates/site/core/src/service/queues.rs`) is true while any reply of the pair is queued, not only one that filled the quota. Every reply within a node is queued.

**Fix to try.** Wait only for a reply that filled the quota, and that was queued before this call came.

**Test.** `bugs/cases/p1226_call_over_quota_is_called_overloaded.py` showed it in 3 of 4 runs.
