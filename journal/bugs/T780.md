# T780: some known issues have only tests that pass whether or not the bug shows

**Known issue.** Some open bugs show only by timing, on real processes. `python3 -m bugs run T780` names them.

**Found by** a model reading the journal against the code.

**Fix.** [P3](P3.md), [P460](P460.md) and [P531](P531.md) are staged with pauses or slow syncs, and must show. So must [P8](P8.md), [S76](S76.md), [S460](S460.md), [P52](P52.md) and [P140](P140.md), in virtual time.

[S11](S11.md)'s needless takeover had to show in virtual time, and is fixed.
[P4](P4.md) and [P410](P410.md) are fixed, and their scripts must hold on real processes, since the simulator has neither the line nor the bound on large calls.

[W1561](W1561.md), [W1721](W1721.md) and [P2201](P2201.md) are fixed, each with a test that does not depend on timing.

**Test.** `bugs/cases/t780_tests_that_cannot_fail.py` names each open bug that only such tests mark.

**Tried for S11.** A drill with standbys on one core, so that no host could keep up. At twice the load calls hung, but the run took 332 s. At the usual load it had not ended after 130 s. That is too long for CI.
Calls on a schedule at a site with a fiftieth of a core mostly failed in their handshakes, which is [P460](P460.md).

**What shows S11.** 128 callers connect first, and both machines of their site then run for 1 ms in each 200. In five runs, two of them of a release build, 229 to 406 of about 1,200 calls took over a second, and the longest 2.8 to 8.1 s. With 1 ms in 100 the longest was as low as 2.1 s, which left less margin.

Those runs were on an overloaded host. On two quiet cores the longest wait was as low as 1.2 s in ten runs, and most calls ended in their first turn, so a faster host might have shown nothing.
The machines now get one turn in each 600 ms, and a call that needs a second has hung. In eight runs on such cores, four of a release build, 24% to 67% of the calls hung, and the longest took 3.0 to 10 s.
