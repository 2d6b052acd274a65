# W900: a clock that is behind for a moment makes the history seem to begin early

**Known issue.** After one machine's clock has been far behind for a moment, `report` charges its site with time down before the network began.

**Found by** a model testing storage, as a part of [L729](L729.md).

**Cause.** A record begins with its oldest sheet, whatever clock dated that. So the site counts as down from the period's start, and every other record "begins only" later.

**Test.** `bugs/cases/w900_clock_behind_lengthens_history.py`.
