# L3553: `finalise` turns a full audit trail over many times, which erases its starts and gaps

A machine with a full trail fetches entries that its retention has dropped, and rewrites the whole trail again and again to make room. Its records of starts, stops and gaps are lost, however new, and exports can fail meanwhile.

**Found by** a model testing the fix of [L2311](L2311.md), on 9e154a56. It came with that fix, and is in no release.

**Promises broken.** TRL16, that the oldest entries go first, and TRL6.

**Takes** no fault: an upgrade, and a full trail that reaches less far back than another. A recorder of two nodes has such a trail within days, at the default limit. By reading, an old disk is another trigger.

**Steps.** Give `east` a trail of 1 MB, and deliver 166,400 keys there. Kill and start it. Run `finalise`.

**Expected** no change to its trail. **Got** a trail without that start, although it keeps over 100,000 older entries.

| Limits of 1 MB at | Keys | Times that the trail was rewritten | `audit export` meanwhile |
|---|---|---|---|
| `east` | 330,000 | About 25 in 90 s | Exited with 1 three times, and wrote entries three or four times over |
| Every node | 150,000 | About 14 at the recorder, in 140 s | Exited with 0 |

**How often.** Every run of the script, and both runs above. **Control:** it holds without `finalise`.

**Cause.** The first run after `finalise` compares all time, and takes whatever it and the third machines lack. Those old entries go at the chain's end. To drop them, `Head::trim` must store every later entry again (`audit/later.rs`), and `can_move` leaves out starts, stops and gaps. The next pages begin that anew.

**Fix.** A machine that sees `finalise` while it runs compares only the time since. And a trail that is full when it begins to copy takes no entry older than its oldest block, which it looks up again for each page.

That bound alone would not do for plain use. A witness with room would take the entries that a recorder has dropped, and turn over once it filled.

**Cost.** `finalise` no longer mends what earlier losses left on one disk.

**Starts, stops and gaps.** After a lost disk, a retired witness or a removed standby, fetched entries are still out of order, and later ones are stored again when the size limit reaches them. That left out their starts, stops and gaps, which say something of the entries beside them. Each now goes as a `stored-again` event (`audit/again.rs`), which a query turns back into what it was, and `verify` still fails for an old disk. Release 0.5.0 shows it as an event of that kind.

**Tests.** `bugs/cases/l3553_copying_again_turns_a_full_trail_over.py`, and `starts_stops_and_gaps_outlast_older_entries_that_were_fetched_after_them` in `crates/site/store/tests/audit.rs`. The second was not run without its fix.
