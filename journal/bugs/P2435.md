# P2435: at 70% of the peak, a stall of 60 to 150 ms costs thousands of rekeys

**Known issue.** At 70% of a site's peak, a stall of its active machine for 100 ms or more misses hundreds of rekeys.

**Found by** a model testing failover.

**Promise.** The 200 ms, and DSK22. **Takes** a host that stalls.

**Steps.** At 70% of the peak, stall the standby for 30, 60, 100 and 150 ms in turn, and then the active machine. Expected: no miss.

| Stall | Missed | Takeovers |
|---|---|---|
| Either machine, 30 ms; the standby, 60 ms | 0 | 0 |
| The standby, 100 and 150 ms | 22 and 8 | 0 |
| The active machine, 60 ms | 1,030 | 0 |
| The same, 100 ms | 1,697 | 0 |
| The same, 150 ms | 6,820 | 1 |

**How often.** One run, and the control held. No key was wrong. At light load, stalls of 90 and 150 ms caused takeovers, and nothing missed.

**Cause.** Where there is a takeover, P2430's. The others are not traced. A guess is that the backlog's wait in the line is taken for an overload, by `is_shed` in `key_service/shedding.rs`.

**A regression, undone.** Two fixes of [P2430](P2430.md) and [P2433](P2433.md) made short stalls dearer than in 0.5.0. A model traced both, with release builds from between them.

| Cause | Fix |
|---|---|
| A busy machine kept the brisk beat, so a stall of 85 ms became a takeover | It is undone. [The decision](../decisions/stalls-and-silence.md#the-beat-of-a-busy-machine) keeps it as a patch. |
| A standby took conditional tries as soon as its partner was silent, and passed them on. A partner that woke had those calls twice. | It holds such a try until it has taken over, and declines it if the partner speaks or 100 ms pass |

These are the rekeys that each stall missed, at 4,700 a second, with release builds on a very busy host. Each build alternated with 0.5.0.

| Build | 85 ms | 100 ms | 150 ms |
|---|---|---|---|
| With both causes, in three runs | 123 to 295 | 0 to 298 | 0 to 157 |
| 0.5.0 beside it | 0 to 1 | 0 to 205 | 0 to 1,181 |
| With neither, in three runs | 0 to 1 | 0 to 88 | 0 |
| 0.5.0 beside it | 0 | 0 to 30 | 0 to 29 |
| With neither, at 8,000 a second, in three runs | 0 to 1 | 0 to 701 | 0 |
| 0.5.0 beside it | 0 to 1,449 | 0 to 1,462 | 0 to 6,009 |

The host was quieter after the first two rows, and its noise is as large as the differences. With the second fix alone, 14 of 15 stalls missed nothing and one missed 947. So the gain of undoing the beat is sure only in virtual time.

**Cost.** A busy machine's death is found after about 95 ms again, not 70. A conditional try's own 200 ms begin after it has been held.

**Since then** an heir [starts with bound keys](../decisions/earmarked-keys.md), and admission has been rewritten. In one run with both, at 6,000 a second, stalls of 30, 60, 100 and 150 ms missed 0, 35, 0 and 53. The smaller script still missed 2,873, on cores that builds shared.

**Tests.** `a_busy_machine_that_stalls_for_85_ms_keeps_its_role` in `crates/lab/sim/tests/scripted/standbys/stalls.rs`, and `a_standby_takes_a_silent_partners_calls_only_if_it_takes_over` in `crates/site/node/src/engine/partner.rs`. `a_stall_of_150_ms` in `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py` shows the rest, by timing. It is smaller than the find: one stall, with 1,000 pairs on two shared cores.
