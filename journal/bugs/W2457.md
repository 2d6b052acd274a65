# W2457: a lone machine that was replaced as the manual says fails `audit verify`

**Known issue.** Its trail records a start from an old disk, and `verify` exits with 1. A witness that lies can cause the same entry.

**Found by** a model [reviewing the fixes after 0.4.0](../reviews/protocol-fixes-after-0.4.0.md). The manual was reworded.

**Cause.** Witnesses keep the end of each trail, and a trail that lacks that end records `rolled-back`. An operator's replacement excuses that only for a machine with a partner, which has the entries. A lone machine's entries are really lost, but the trail does not say that an operator knew.

**A fix to try.** Record the signed replacement in the new trail, and have `verify` report it as a gap that is accounted for. Believe a rollback only from a witness that shows an end which the node has signed.

**Test.** `bugs/cases/w2457_replaced_machine_fails_verify.py`. None shows the lying witness.
