# P195: with a million applications, a revocation could take 20 s

**Found by** [measuring deltas](../decisions/deltas.md#open).

**Cause.** A whole edition holds the directory's lock while it is made, and until it has been sent.

**Fix.** In a large directory, a revocation that has not been begun after 400 ms, for whatever reason, [goes ahead](../decisions/whole-editions-at-a-million.md) without the lock. The next change takes it in.
Revoking a guaranteed application made a whole edition too, as a model found by [testing](../reviews/deltas-and-guarantees.md). It is a delta, and the next whole edition frees the rate.

**Limits.** It still waits ([A2408](A2408.md)) under approvals, before `finalise`, in a batch from a file, and behind a line of its stream that names the same application.

**Tests.** `editions::urgent`, and `bugs/cases/p195_revocation_in_a_whole_edition.py`.
