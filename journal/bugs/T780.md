# T780: fourteen known issues have a test that passes whether or not the bug shows

**Known issue.** Fourteen known issues have a test that passes whether or not the bug shows: S11, P3, P4, P410, P460, P531, W531, W532, K490, P8, S76, S460, P52 and P140. The last five are in virtual time. P4's was loosened after it failed, with no review.

**Found by** a model reading the journal against the code.

**Test.** `bugs/cases/t780_tests_that_cannot_fail.py` names each open bug that only such tests mark.
