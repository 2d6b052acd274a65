# W923: `--offline` skips the checks on retiring a lost site

**Closed.** A signature no longer exempts a silent machine from its checks (`is_bound`).

**Found by** a model testing the operator's tools.

**Promise broken.** A removal that was made `--offline` takes the usual steps at the next command (`docs/operations.md`). A site cannot be retired while its recovery node awaits its recorder (`docs/recovery.md`). A 400 is final.

**How it showed.** West is recovered at a node whose line to west's recorder is cut. `retire-node west` exits with 2. With `--offline` it exits with 0, as does `sync`, and keys within west then get 400. It showed in 3 runs of 3. The control held.

**Cause.** `is_bound` (`crates/operator/cluster/src/departures/mod.rs`) lets a silent machine leave once its removal is signed, and `make_safe` drops the warning for a machine with no report. [W705](W705.md) reaches the same lines by `approve`, but its suggested fix would leave this way open.

**Test.** `bugs/cases/w923_offline_retirement_of_a_lost_site.py`.
