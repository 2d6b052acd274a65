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

**Now.** The fixes of [P2430](P2430.md) did not help here, and may have harmed. These are three alternate runs at 4,700 rekeys a second, on a very busy host.

| Stall of the active machine | Missed by 0.5.0 | With those fixes |
|---|---|---|
| 60 ms | 0; 0; 0 | 0; 0; 15 |
| 100 ms | 0; 5; 0 | 118; 76; 81 |
| 150 ms | 287; 296; 81 | 498; 410; 3,110 |

A busy machine's pause is now found after 70 ms where it took 95, so more stalls become takeovers. The fixed build also had debug assertions.

**Fix to try.** Let the line tell a backlog that is draining from a standing queue, and give an heir bound keys ([P2431](P2431.md)).

**Test.** `a_stall_of_150_ms` in `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py`, by timing.
