# W1024: a report charges a recovered pair for its lost site

**Found by** a model testing reports.

**Promise broken.** Availability is the time in which a pair was in no episode, and the sites that it then had were up (`docs/history.md`). [W722](W722.md) names this case, and is listed as fixed.

**Trigger.** West dies, and Alice is recovered at east. Every rekey succeeds for 15 s. Once west is back, a report on those 15 s gives the pair an availability of 0%, and exits with 0. In the control `evacuate --stopped` comes first.

**Cause.** `describe` (`crates/site/node/src/history/notes.rs`) takes a pair's sites from the directory, which knows of no recovery.

**The same mistake elsewhere, by reading.** The `sites` table gives those keys to west, and `plan --peak` plans for them to leave from there.

**Fix to try.** Describe a pair by where it is served, and call `describe_again` when the machine believes a recovery.

**Fix.** The history takes an application's site from the machine's own `Moves::home`, which knows of recoveries, and describes its pairs again when that changes. The `sites` table and `plan --peak` read the same rows.

**Test.** `bugs/cases/w1024_report_overlooks_a_recovery.py`.

**Cost.** After a recovery, each pair that it moves has a second row in that hour's sheet. That was not timed.
