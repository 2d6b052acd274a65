# T780: some known issues have only tests that pass whether or not the bug shows

**Known issue.** These known issues have only tests that pass whether or not the bug shows: S11, P4 and P410. P4's was loosened after it failed, with no review.

**Found by** a model reading the journal against the code.

**Partly fixed.** [P3](P3.md), [P460](P460.md) and [P531](P531.md) are staged with pauses or slow syncs, and must show. So must [P8](P8.md), [S76](S76.md), [S460](S460.md), [P52](P52.md) and [P140](P140.md), in virtual time.

**Test.** `bugs/cases/t780_tests_that_cannot_fail.py` names each open bug that only such tests mark.
