# W900: a clock that is behind for a moment makes the history seem to begin early

**Found by** a model testing storage, as a part of [L729](L729.md).

**Cause.** A record begins with its oldest sheet, whatever clock dated that. So the site counts as down from the period's start, and every other record "begins only" later.

**Test.** `bugs/cases/w900_clock_behind_lengthens_history.py`.

**Fix.** A machine marks a sheet that it dates before its record's beginning, and such sheets do not move that beginning. Their keys still count. The mark is in the sheet, so a partner's copy has it too.
After a day of such hours, the first clock is taken to have been the wrong one. `a_clock_that_goes_back_moves_the_beginning_only_if_it_stays_there` tests both.

**Not taken.** The order of writing would say which sheet came first, but a machine on an empty disk writes its own before it copies its partner's older ones.

**Cost.** One more query when a sheet is saved, which was not timed. A clock that is behind at a machine's very first start was [W1262](W1262.md).
