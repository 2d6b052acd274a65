# P2430: at 70% of the peak, a takeover is found late, its heir is busy with chores, and callers do not come

**Known issue.** At 70% of a site's peak, a takeover still misses up to a few hundred rekeys.

**Found by** a model testing failover.

**Promise.** DSK27, and the 200 ms. **Takes** one fault.

**Steps.** With 2,000 pairs at 70% of the measured peak, kill and then pause each site's active machine. Expected: no miss. Got: 7,000 of 192,120 missed on the release build, and 4,603 to 13,037 in three runs of a quicker-to-build profile. No key was wrong. The control missed none near those times.

**Causes, traced.**

1. Clients that have had slow answers ask the heir only after 100 to 500 ms (`Site::ask_best`).
2. `settle_terms` makes every account due, and `Ledger::sweep` then unpacks every page. That took 97 to 111 ms of an heir's first 500, and the comparison 36 to 49. The backlog grows, and calls are shed.
3. `Standby::send` promises the idle beat once its machine runs late, so a pause is found after 95 to 111 ms.

**Fix, in part.** The first two are mended: clients make [conditional tries](P2433.md), and sweeps and comparisons yield to calls that queue. A fix of the third was undone, since it turned short stalls into takeovers ([P2435](P2435.md)). The figures below were taken with it.

| Rekeys missed of 94,000, in three alternate runs | Two kills | Two pauses |
|---|---|---|
| 0.5.0 | 1,032; 942; 246 | 613; 2,705; 703 |
| With the fixes | 612; 88; 941 | 155; 185; 387 |

That was at 4,700 rekeys a second, with a core for each machine and a peak near 6,800. The host had a load of over 100, and the fixed build had debug assertions. So only the pauses' gain shows through the noise.

**What is left.** An heir now [starts with bound keys](../decisions/earmarked-keys.md), but a busy machine is given up on only after 95 to 115 ms. Its heir then works off that backlog with 30% of a core. On a shared host, runs still missed from none to thousands.

**Cost.** Comparisons take longer at a busy site.

**Tests.** `a_busy_machine_that_runs_late_would_be_replaced_as_soon_as_any` in `crates/lab/sim/tests/scripted/standbys/stalls.rs` is expected to fail. `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py` shows the rest, by timing. That script is smaller than the find: one kill, with 1,000 pairs on two shared cores.
