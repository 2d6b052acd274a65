# S89: a node never starts serving on lines that break within each piece

**Known issue.** A starting node that missed a large edition serves nobody for as long as its lines break more often than a piece of 1 MiB takes to cross them. `sync` ends that.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md).

**How it shows.** The edition was 760 kB, and both lines carried 0.5 Mbit/s and broke every 8 s. The node answered `catching_up` for all 109 s of that, and for 27 s more. Release 0.2.0 served again after a minute, by the limit that was [A45](A45.md).

**Cause.** A piece counts only once all of it has come, so each new connection starts it again.

**Fix to try.** Smaller pieces, or keep what has come of one and ask for the rest.

**Test.** `bugs/cases/s89_line_breaks_within_each_piece.py`.
