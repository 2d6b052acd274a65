# T782: the judges skip retries after a move or two lost disks

**Open, with no test in CI yet.** The judges skip retries after a move or two lost disks. The audit copies a machine again after any exit 2. `quota_in_all` has no wrapped key. Items 10 to 14 of `journal/reviews/changed-checks-0.3.0.md` are still looser.

**Found by** a model reading the journal against the code.
