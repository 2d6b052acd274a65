# W3783: a collector's exports report one old disk or crash anew, each time that a recorder's trail turns over

It takes one such gap at a recorder, and then plain use until its trail is full. That recurs every few days at the default limit, until the entry is past `days`. The fixes of [L3553](L3553.md) and [W2446](W2446.md) brought it, so it is in no release.

**Found by** a model testing those fixes, on b8b24627.

**Promise broken.** TRL14: an entry can repeat, and counts once.

**Steps.** Give a recorder a trail of 1 MB. Start it on an empty disk, and export with `--cursor`. Deliver 384,000 keys, and export to a second file meanwhile.

**Expected** that the second file passes `verify`, and that a query of both names one lost disk, as on bc15efe4. **Got** exit code 1, with "records a start from an old disk" under a new entry number for each turn. The query says "found its disk old or empty 5 times". After one crash it says "came back from a crash 5 times".

**Control:** it holds if the trail has room.

**Cause.** The gap is among the machine's own entries, so it is stored again at each turn. `Verifier::check` takes each `stored-again` for a finding at its new number, and `Answer::add` counts gaps without comparing their times. By reading, `verify --dir --since` also fails for a gap from long before that time.

**Fix.** The machine's own share keeps no gaps, since the trail's beginning is then later and says as much. A gap that is stored again because of fetched entries counts once in `query` and `verify`, by its time.

**Cost.** `verify` of a later export alone still fails for a gap that fetched entries made the trail store again there.

**Test.** `copies_make_no_trail_repeat_an_old_disk` in `crates/site/store/tests/audit.rs`. The script, which failed without the fix, holds with it.
