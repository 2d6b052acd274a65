# L737: with many pairs, a kill costs the history far more than a second

**Found by** a model testing storage.

**What happens.** At a machine that has served 22,350 pairs this hour, a kill lost all 6 s of counts since the last save. By the code, it loses up to 12 s there, and 26 s at the stated limit of 50,000 pairs. The report exits with 0.

**Trigger.** One kill, at a machine with several thousand pairs, episodes or events in the hour.

**Promise broken.** `docs/history.md#what-can-be-missing`: "A process is killed: its last second or so" (TRL22).

**Cause.** A save writes the whole sheet, so `Tally::is_due` waits a second for each 2,000 rows (`crates/site/history/src/tally.rs`, `ROWS_SAVED_PER_SAMPLE`).

**The same elsewhere (by reading).** That time also reads as time down.

**Runs.** 2 of 2. The control, with 380 pairs, held.

**Fix.** A sheet with news is saved every second, however long it is. Splitting a long sheet was not built: with all pairs active, each second would add a sheet.

**Test.** `an_idle_machine_saves_each_sample`. Since [W1681](W1681.md), nothing but the time decides when to save.

**Cost.** A machine with over 2,000 rows in the hour encodes and writes them each second, up to 26 times as often as before.
