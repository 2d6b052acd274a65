# L727: one bad disk block makes a running node's whole trail unreadable, old and new

**Found by** a model testing storage.

**What happens.** One 4 KiB page in the middle of the trail is zeroed. The node starts, serves and raises no alarm. Every query of it then fails with status 500 and exit 1: it prints 0 of 3,000 keys, and cannot find even a key that was issued afterwards, with `--id` and `--since 1m`.
`audit export` writes nothing. The message tells the operator to move the folder away, which loses all the sound entries too. Until then the node goes on writing entries that no query can reach.

At a site with a standby (seen once, by hand), the site was also not **covered** again, since the refill reads the same page. A partner on an empty disk got none of the trail, and `replace` of the damaged machine was then refused after 60 s, short of `--force`.

**Trigger.** One damaged block of `store.db`, in the `audit` table. On a busy node that is most of the file.

**Promise broken.** `docs/storage.md#query`: "If damage could hide a match, a query prints the rest and exits with 2" (TRL10). Nor does the node stop, as "Failures" says of damage (DSK4). The script accepts either.

**Cause.** `Rows::walk` (`crates/site/store/src/audit/rows.rs:95`) turns only a bad seal or a missing row into `Piece::Damage`. SQLite's own `SQLITE_CORRUPT` goes out through `?`, and `scan` throws away the page that it has gathered (`reader.rs`).
Every query walks from the first row, whatever its period. `refill.rs` tries again every 2 s for ever, and logs that only at debug level.

**The same elsewhere (by reading).** `Rows::body` for a bad overflow page, and any page of `audit_seals`. When retention reaches the page, `trim` fails within a fold, so the node stops, days later, and will not start.

**Runs.** 2 of 2, and once by hand with a standby. The control held.

**Fix.** `Rows::walk` seeks past a page that SQLite calls corrupt, and gives its entries as a range of damage. Queries and exports name that range and read on. An export leaves it out, where it used to write a block that failed its hash and spoilt the file. SQLite can neither delete such a page nor commit a transaction that has read one, so a fold that meets one moves all that is sound to a new file (`database/rewrite.rs`).

**Test.** `a_bad_page_anywhere_in_the_trail_hides_only_its_own_entries_and_stops_no_fold` zeroes each page of both tables in turn.

**Cost.** The move needs free space for a second copy, and erasure waits for it. Damage raises `trail-gap` for two minutes each time that a query, an export or a fold meets it. The script checks that.
