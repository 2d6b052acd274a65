# P1222: a far pair is restocked with keys that it refuses

**Found by** a model testing the fixes to stops and refusals.

**Promise.** Calls are served whenever supply exceeds demand (B7). Only a far pair's first call gets [`warming_up`](../../docs/api.md#errors).

**How it showed.** Over a round trip of 100 ms, a pair with `refuse_single_path` took its eight ready keys while a relay was down for 4 s. Ten seconds after that was back, its next call was refused. With no restart it was served, and so it was by release 0.3.0.

**Cause.** The fix of [S88](S88.md), as in [S1220](S1220.md). `bind_up_to` (`crates/site/core/src/stock/source/ahead.rs`) fills the pair's target with single-path keys, and counts them as ready for it. So the stock is not behind, and orders nothing when the second path returns.

**Fix.** That of [S1220](S1220.md). Single-path keys beyond what other pairs want count toward no target. The tester's script then held.

**Cost.** As for S1220. What a pair refuses is not stored, so a new run learns it from the pair's first call, as in release 0.3.0.

**Test.** `a_pair_that_refuses_single_paths_is_restocked_…` in `crates/lab/sim/tests/scripted/distance.rs`.
