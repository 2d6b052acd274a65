# A50: a starting node forgets an awaited edition while it fetches an earlier one

**Closed.** By [a head for each edition](../decisions/heads-and-pieces.md). A machine shows the heads that it awaits, and those do not lapse. Tests: as for [A45](A45.md). What follows is how it stood in 0.2.0.

**Found by** a model testing the fix of [A47](A47.md), of which it is another case.

**How it shows.** A node misses one change. Its neighbours then go down too, its application is revoked, and the three start together. With a CRL of 10,000 entries at 0.5 Mbit/s,
the revoked application got keys from 12 s to 24 s after the start, in every run, which is well within A45's minute. It takes an edition that needs over 10 s to cross a line, as 50,000 entries do under 3 Mbit/s.

**Cause.** The neighbour says that it holds the first edition and awaits the second. That word lasts 10 s, and only a new comparison renews it. But comparisons with one machine take turns (`lines`), and both
directions are busy with the first edition. So the word lapses, and the node serves once the first is in force. When the neighbour next names the second, the node knows that machine and is not waiting,
so `Shown::note` takes it for a new change, with `stops_service` false.

**Fix.** A contact's word stands until it next speaks, within A45's minute. The 10 s now limit only how long it is passed on, which is all that a ring needs. An ID that has once stopped service does so again whenever it is named in that minute.

**Open.** A machine two or more steps from the nearest that is being sent the edition can lose the word in the same way, and serves until it is named again.

**Cost.** A contact that dies while it awaits an edition holds a start for its minute, as one that holds it does.

**Test.** `a_contacts_word_stands_until_it_speaks_again` in `crates/site/node/src/shown.rs`. The open case is `a_machine_two_steps_away_waits_…` in the same file, which is expected to fail.
