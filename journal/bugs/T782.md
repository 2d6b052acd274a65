# T782: the judges skip retries after a move or two lost disks

**Open, with no test in CI yet.** The judges skip retries after a move or two lost disks. `quota_in_all` has no wrapped key. Items 10 to 14 of `journal/reviews/changed-checks-0.3.0.md` are still looser.

**Found by** a model reading the journal against the code.

**Partly fixed.** The audit used to copy a machine again after any exit 2. Now the node must have refused the copy's store as damaged, before it served, and each new try is printed.
`bugs/cases/t782_audit_copies_again.py` plants two other failures, which the old audit passed.
