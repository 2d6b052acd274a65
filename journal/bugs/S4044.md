# S4044: a restart gave each waiting key its own copy of its pair's names

**Found by** a model testing the fix of [S3000](S3000.md). Release 0.5.0 has it too.

**How it showed.** With 2.9 million waiting keys and names of 256 bytes, a plain restart took the master's node from 609 MB to 5.4 GB.

**Cause.** A name of over 23 bytes is on the heap. A page has a pair's names once, but each key that was decoded from it allocated both.

**Fix.** A key shares them with the one before it in its page (`stock/ledger/pages.rs`). Keys with records of their own, such as wrapped ones, still have a copy each.

| 409,600 keys, names of 256 bytes | Before the restart | Just after | 20 s later |
|---|---|---|---|
| 0.5.0 | 247 MB | 519 MB | 551 MB |
| Without the fix | 269 MB | 537 MB | 573 MB |
| With it | 274 MB | 291 MB | 340 MB |

Each is one run. The case with 2.9 million keys was not run again. A start still unpacks every waiting key ([S2425](S2425.md)).

**Cost.** Two comparisons for each key that is decoded.

**Test.** `a_pairs_keys_come_out_of_a_page_with_one_copy_of_its_names`, in that file. It was not run without the fix.
