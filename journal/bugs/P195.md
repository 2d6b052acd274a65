# P195: some revocations wait for a whole edition

**Known issue.** With a million applications, a revocation takes about 20 s if a guarantee names the application, or if it falls in or behind a whole edition.

**Found by** [measuring deltas](../decisions/deltas.md#open), and the case of a guarantee by a model [testing them](../reviews/deltas-and-guarantees.md).

**Cause.** Guarantees are in the map, which no delta changes, so `open_for` reads the whole directory for any name that has one. A whole edition also holds the directory's lock until it has been sent.

**Fix to try.** Send a change's revocations first, as a delta of their own. Nodes serve no revoked name, whatever the map guarantees it.

**Test.** `bugs/cases/p195_revocation_in_a_whole_edition.py`.
