# S4100: a site that loses its witnesses just after its standby serves nobody, although the standby has restarted

**Known issue.** If a site's witnesses go silent within a second of its standby, and the standby then restarts, the site serves nobody until they are back.

**Found by** a model testing the fix of [S3820](S3820.md). Release 0.5.0 goes on serving.

**Promise broken.** KEY22: a key can be collected while the master's node is down. Also RTY10, and [the manual](../../docs/takeover.md#a-silent-standby), by which a reply waits for "the heir once that is back".

**Steps.** East has a standby, and holds a key for Bob. Pause the standby. Once east names it as heir, pause east's witnesses. Kill the standby, and start it on its own disk. Bob asks for his key.

**Expected** the key. **Got** `catching_up` from both machines for as long as the witnesses were away. At a master's site whose slave's node stayed up, every plain rekey was refused in both directions, where 0.5.0 served all.

**Controls.** It holds if the witnesses stop a second later, or if the standby only wakes.

**Cause, read in the code.** `Active::review_partner` takes a standby with a new run for a stranger, since only the heir's own run can say that it has not taken over. Giving the heir up takes a view. This is [S90](S90.md)'s argument, but 0.5.0 served alone from 50 ms after the standby's loss, and the heir stretches that to a second.

**Test.** `bugs/cases/s4100_heir_restarts_without_witnesses.py`, expected to fail.
