# P195: with a million applications, a revocation can take 20 s

**Known issue.** With a million applications, a revocation takes about 20 s if it falls in or behind a whole edition.

**Found by** [measuring deltas](../decisions/deltas.md#open).

**Cause.** A whole edition holds the directory's lock while it is made, and until it has been sent.

**Fixed in part.** Revoking a guaranteed application made a whole edition too, as a model found by [testing](../reviews/deltas-and-guarantees.md). It is now a delta, and the next whole edition frees the rate.

**Fix to try.** Let go of the lock before sending, and give a delta's head to machines that lack its base.

**Test.** `bugs/cases/p195_revocation_in_a_whole_edition.py`.
