# L922: a recorder is replaced with a lost site's only wraps

**Closed.** By [W683](W683.md)'s rule: a running recorder stays while a node that it records is not serving.

**Found by** a model testing the operator's tools.

**Promise broken.** Every command that takes a running machine out first checks that each unfinished key is at another that stays (`docs/operations.md#how-a-machine-leaves`). Keys within a lost site survive its retirement if `recovered` showed first (`docs/recovery.md`).

**How it showed.** West is lost while its recovery node is down. West's recorder is running, and `replace` takes it out with no `--force` and no word about keys. The recovery node returns on its own disk, and raises `recovered`. The slave gets 503, and 400 once west is retired, which exits with 0. It showed in 7 runs of 7. An earlier script missed it in 2 of 12, at least once because west had two recorders, so the script now starts afresh in that case. The control, with the recovery node back first, held. So did one run in which west was lost 3 s after the replacement.

**Cause.** `check_holdings` (`crates/operator/cluster/src/departures/only_copies.rs`) sees only a machine's stocks, and not the deeds and wraps that it records for others. `check_wraps_are_fetched` runs only for a site that is retired or being retired, and passes if the recovery node is silent. [W683](W683.md) has the same root, and foresaw this.

**Test.** `bugs/cases/l922_recorder_leaves_with_a_lost_sites_wraps.py`.
