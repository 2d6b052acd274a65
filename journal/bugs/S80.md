# S80: one site's restart made another take over

**Found by** a model that restarted a site with 200,000 uncollected keys. In 8 of 9 restarts, the healthy site at the other end changed roles.

**Cause.** Each end listed and compared its whole ledger in one turn, and missed its heartbeats.

**Fix.** Ledgers are [compared by sums](../decisions/comparing-ledgers.md), at most 4,096 keys every 2 ms.

**Test.** `a_change_of_role_on_a_slow_line_…` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
