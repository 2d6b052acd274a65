# W678: one changed bit in `crossings.db` gives the slave a different key, with 200

**Closed.** Each row has a checksum, which every read checks. A damaged row is dropped, and the book catches up again, so the key is still served. A damaged index is rebuilt.
A row that 0.3.0 wrote has had no checksum, so its key goes to nobody if two books differ about it. Forgery is [W790](W790.md).

**Found by** a model testing gateways.

**How it showed.** One bit of a stored row changes on the disk of the slave's node. The node starts, raises no alarm, and answers `dec_keys` with 200 and bytes that differ from the master's. The gateway's good copy is there, and is not compared: the bytes come from whichever book answers first. So one damaged key showed it in 3 of 8 runs, and the script damages 32.

**Trigger.** Silent damage to one disk, and a restart of the gateway and of the slave's node in turn, as in an upgrade. (Without a restart, the same should follow once the page has left SQLite's cache. That was not run.)

**Promise.** The brief: "Both ends of a pair receive byte-identical key for a given key ID, or neither receives it." docs/storage.md: a node stops or refuses to start on damage. docs/gateways.md says what to do "if the file is damaged", but nothing shows that it is. The core's own store is authenticated, so only foreign keys are exposed.

**Cause,** at `39c58c8e`. A row has no checksum (crates/site/gateway/src/book.rs:27-31, 277-309), and SQLite has none outside its log. crates/site/node/src/key_service/crossing.rs:74 applies `hidden` as it finds it. `merge` (book.rs:253-275) and `claimed` (holders.rs:156-160) never compare two books' bytes, so a damaged row is also copied to new books.

**The same mistake elsewhere.** Read, not run: a changed `fate`, `id`, `pad` or `until` loses the key or revives a voided one. Whoever can write the file but lacks the storage key can flip chosen bits of a key. So can a mere relay that is a keeper of the book, although the threat model says that relays cannot alter a key.

**Cost.** A second small row for each key, in the same commit. A one-time MAC was [turned down](../decisions/gateway-duties.md).

**Tests.** `bugs/cases/w678_damaged_row_gives_other_bytes.py`; `a_row_with_any_column_changed_is_dropped` and `a_row_of_release_0_3_0_is_dropped_if_another_book_has_other_bytes`, in `crates/site/gateway/src/book/tests.rs`.
