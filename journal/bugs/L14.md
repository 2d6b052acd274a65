# L14: a journal that was cut to no bytes went unnoticed

**Found by** a model testing storage. It killed a node and emptied a journal. The node started with no alarm, and an acknowledged key got 400.

**Cause.** A journal of any length was accepted, and zeros looked like a clean wipe.

**Fix.** Each commit also rewrites one of two sealed headers, with the journal's name, its size and the number of the commit before. Both were durable
already, so the header needs no sync of its own, and a torn write spares the other. A start refuses a journal with no header or too few bytes, and a folder that
cannot supply the commit named. That also catches a zeroed tail, swapped journals and a database that is older than its journals. A new database gets its name only after the
headers are written, and a folder of an earlier format gets them as it is migrated.

The lost commits stay lost. Damage to only the very last commit still looks like a torn write, which the witnesses cover.

**Cost.** One more page in most commits' writes, and no more syncs.

**Tests.** `a_journal_that_was_emptied_cut_or_swapped_is_refused` and `a_database_that_is_older_than_its_journals_is_refused` in the store's `tests/damage.rs`, and
`synced_commits_that_turn_to_zeros_are_missed` and `a_torn_header_loses_nothing` in its `src/tests.rs`. The test of torn writes no longer cuts the file short,
since that is now damage: it garbles the rest of the file.
