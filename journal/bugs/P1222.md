# P1222: a far pair is restocked with keys that it refuses

**Known issue.** If a pair that refuses single-path keys is restocked while one path is down, and its nodes are over 60 ms apart, its next call gets `warming_up`, even long after both paths are back.

**Found by** a model testing the fixes to stops and refusals.

**Promise.** Calls are served whenever supply exceeds demand (B7). Only a far pair's first call gets [`warming_up`](../../docs/api.md#errors).

**How it showed.** Over a round trip of 100 ms, a pair with `refuse_single_path` took its eight ready keys while a relay was down for 4 s. Ten seconds after that was back, its next call was refused. With no restart it was served, and so it was by release 0.3.0.

**Cause.** The fix of [S88](S88.md), as in [S1220](S1220.md). `bind_up_to` (`crates/site/core/src/stock/source/ahead.rs`) fills the pair's target with single-path keys, and counts them as ready for it. So the stock is not behind, and orders nothing when the second path returns.

**Fix to try.** Note which regulars refuse such keys, and count only keys on two paths toward their targets.

**Test.** `bugs/cases/p1222_far_pair_restocked_with_keys_it_refuses.py`.
