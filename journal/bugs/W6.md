# W6: `audit query` believed a damaged block

**Found by** a model testing storage. After one flipped bit, a query invented or left out entries, and exited with 0.

**Cause.** Searches never checked a block's hash, and nothing covered the columns that they filtered on. Retention, exports and the copy to a standby read the same way.

**Fix.** Every reader goes through one walk (`audit/rows.rs`). It checks a keyed seal over each row's columns before it filters, requires the rows to follow one another from the start to the end
that the sealed summary gives, and checks a body's hash before it is used. Damage does not hide the rest: a query prints what it can and exits with 2, an export
has a block there that `verify` calls altered, and a standby is not given those entries. The migration seals only rows that agree with their own blocks.

**Cost.** An HMAC for each row that a search passes, a SHA-256 of each body that it reads, and about 40 bytes a block. The migration reads the whole trail once.

**Tests.** `damage_to_the_trail_is_reported_and_never_copied` in the store's `tests/damage.rs`, and `a_migration_seals_only_the_rows_that_are_sound` in its `src/tests.rs`.
