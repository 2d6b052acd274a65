# T780: one known issue has only a test that passes whether or not the bug shows

**Known issue.** What is left of [S11](S11.md) shows only by timing, on real processes.

**Found by** a model reading the journal against the code.

**Fix.** [P3](P3.md), [P460](P460.md) and [P531](P531.md) are staged with pauses or slow syncs, and must show. So must [P8](P8.md), [S76](S76.md), [S460](S460.md), [P52](P52.md) and [P140](P140.md), in virtual time.

[S11](S11.md)'s needless takeover had to show in virtual time, and is fixed.
[P4](P4.md) and [P410](P410.md) must show on real processes, since the simulator has neither the line nor the bound on large calls. Each has a control that holds.

[W1561](W1561.md) and [W1721](W1721.md) are fixed, each with a test that does not depend on timing.

**Test.** `bugs/cases/t780_tests_that_cannot_fail.py` names each open bug that only such tests mark.

**Tried for S11.** A drill with standbys on one core, so that no host could keep up. At twice the load calls hung, but the run took 332 s. At the usual load it had not ended after 130 s. That is too long for CI.
