# P2430: at 70% of the peak, a takeover is found late, its heir is busy with chores, and callers do not come

**Known issue.** No fix has landed.

**Found by** a model testing failover.

**Promise.** DSK27, and the 200 ms. **Takes** one fault.

**Steps.** With 2,000 pairs at 70% of the measured peak, kill and then pause each site's active machine. Expected: no miss. Got: 7,000 of 192,120 missed on the release build, and 4,603 to 13,037 in three runs of a quicker-to-build profile. No key was wrong. The control missed none near those times.

**Causes, traced.**

1. Clients that have had slow answers ask the heir only after 100 to 500 ms (`Site::ask_best`).
2. `settle_terms` makes every account due, and `Ledger::sweep` then unpacks every page. That took 97 to 111 ms of an heir's first 500, and the comparison 36 to 49. The backlog grows, and calls are shed.
3. `Standby::send` promises the idle beat once its machine runs late, so a pause is found after 95 to 111 ms.

**Fix.** `1-conditional-second-try.patch`, `2-chores-yield.patch` and `3-brisk-beat.patch`. With all seven patches the script missed 419, 1,089 and 5,844, so it still fails. At 8,500 a second, misses fell from 3,466, 5,333 and 2,759 to 0, 77 and 0. See `failover-study.md`.

The copy of deeds to a new recorder, and the store's folding, do not yield to calls either.

**Test.** `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py`.
