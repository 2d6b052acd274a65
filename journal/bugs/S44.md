# S44: `quota` for a pair that had collected every key

**Found by** a model testing the clients. These are further cases of [S22](S22.md) and [W17](W17.md).

| Case | Cause | Fix |
|---|---|---|
| The slave's node died just after it collected, and the slave was moved | Only that node could have said so | Keys that went to a former home leave the quota |
| The pair mixed shielded and plain requests | The recount asked only the stock of the request's grade | It asks each that the pair has used |

**Cost.** A move gives a pair that does not collect one more quota. The master's bound still holds.

**Tests.** `a_quota_does_not_wait_for_a_dead_former_home` and `a_quota_is_recounted_…` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
