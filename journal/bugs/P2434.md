# P2434: a long audit missed rekeys after a pause, and after two empty disks

**Known issue.** One audit of 60 nodes missed 1,968 rekeys as a node's pause of 12 s ended, and 1,878 from 10 s after two nodes came back with empty disks. Neither is traced.

**Found by** a model, in [the last checks of 0.5.0](../reviews/last-check-scripts-0.5.0.md#the-audit). The run had 720,000 rekeys, on cores that were saturated.

**Cause.** Unknown. The second were shortages, and an empty disk costs its links their reserves.

**Test.** `a_long_pause_and_two_empty_disks_would_cost_nothing_once_they_are_over` in `crates/lab/sim/tests/scripted/standbys/stalls.rs` has both faults on six nodes. It does not show there, and is marked as showing only by timing.
