# L729: a clock that is far ahead for a moment erases history, and the report does not say so

**Found by** a model testing storage.

**What happens.** A machine's clock is 500 days ahead for 3 s, and is then right again. Its two oldest sheets have gone for good. In the script that is the present hour, so the report has 0 of 20 keys, and exits with 0.
An older network loses its two oldest hours, and two more for each hour or restart under the wrong clock.

**Trigger.** One jump of the clock past a sheet's 400 days.

**Promise broken.** `docs/history.md`: "Each machine keeps 400 days" (TRL17). A clock is not under "What can be missing". The trail had the same bug, as L19.

**Cause.** `Book::put` (`crates/site/history/src/book.rs`, the statement `remove`) judges age by the new sheet's hour alone, and only limits how many go at once.

**The same elsewhere.** The partner takes that sheet through the same `put`, so one wrong clock erases both copies (by reading). A clock that is behind for a moment makes the record seem to begin earlier, so every other site "begins only at ..." and the report exits with 1 (seen).

**Runs.** 2 of 2, and twice by hand. The control, with 300 days, held.

**Fix.** The book keeps the newest 401 days' worth of hours that have a sheet. A wrong clock adds an hour, and ages none. The clock that is behind is [W900](W900.md).

**Test.** `old_hours_go_but_a_clock_that_jumps_ahead_takes_none`, which replaces a test that allowed two to go.
