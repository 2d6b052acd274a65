# S1005: a master that returns to a home is refused for keys that its slave has long passed

**Found by** a model testing the core.

**Promise broken.** `quota` counts uncollected keys "from the last one collected" (`docs/api.md#errors`).

**How it showed.** Alice filled her quota at west, and moved to south. Bob left those keys, and collected her next one. After a move back, she got only `quota` for the 10 s that she tried, in 3 runs of 3. If she stays, and Bob collects only her last key, she is served.

**Cause.** West passes a pair's earlier keys only when one of its own is collected. `follow_slave` (`crates/site/core/src/stock/ledger/pairs.rs`) starts the count again if the slave has moved, but nothing does if the master has been away. `evacuate --back` should do the same (read, not run).

**Fix.** A pair's count starts again whenever either application has begun a new stay. That covers a slave that left and came back between two calls too.

**Cost.** Each move lets a pair hold one more quota, within its master's bound. Each call looks up two more names, which was not timed.

**Tests.** `bugs/cases/s1005_quota_after_a_master_returns.py`, and the last in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
