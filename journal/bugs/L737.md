# L737: with many pairs, a kill costs the history far more than a second

**Known issue.** With many pairs, a kill costs the history far more than a second.

**Found by** a model testing storage.

**What happens.** At a machine that has served 22,350 pairs this hour, a kill lost all 6 s of counts since the last save. By the code, it loses up to 12 s there, and 26 s at the stated limit of 50,000 pairs. The report exits with 0.

**Trigger.** One kill, at a machine with several thousand pairs, episodes or events in the hour.

**Promise broken.** `docs/history.md#what-can-be-missing`: "A process is killed: its last second or so" (TRL22).

**Cause.** A save writes the whole sheet, so `Tally::is_due` waits a second for each 2,000 rows (`crates/site/history/src/tally.rs`, `ROWS_SAVED_PER_SAMPLE`).

**The same elsewhere (by reading).** That time also reads as time down.

**Fix to try.** Begin a new sheet for the same hour when one has grown large, or save only the rows that changed. Or count `keys` and `collected` again from the trail at a start, which makes them exact. At the least, state the cost.

**Runs.** 2 of 2. The control, with 380 pairs, held.
