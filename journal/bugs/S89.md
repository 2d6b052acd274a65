# S89: a node never starts serving on lines that break within each piece

**Closed.** A machine keeps each byte that has come of a piece, and asks the same peer for the rest first (`crates/site/node/src/fragments.rs`). Smaller pieces would only have moved the limit, and an edition with no head is one piece.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md).

**How it showed.** The edition was 760 kB, and both lines carried 0.5 Mbit/s and broke every 8 s. The node answered `catching_up` for all 109 s of that, and for 27 s more. Release 0.2.0 served again after a minute, by the limit that was [A45](A45.md).

**Cause.** A piece counts only once all of it has come, so each new connection starts it again.

**Test.** `bugs/cases/s89_line_breaks_within_each_piece.py`.
