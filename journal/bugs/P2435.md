# P2435: at 70% of the peak, a stall of 60 to 150 ms costs thousands of rekeys

**Known issue.** No fix has landed.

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

**Fix.** Not found. With the study's seven patches, the active machine's stalls missed 100, 1,311 and 2,573, and the one of 100 ms became a takeover. I would next let the line tell a backlog that is draining from a standing queue.

**Test.** `bugs/cases/p2435_short_stalls.py`.
