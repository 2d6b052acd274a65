# W914: a node goes on after a failed sync of `crossings.db`, and looks healthy

**Closed.** A failed write or sync of `crossings.db` stops the node, as one of its store does. After any other failure the book must catch up again, so `status` warns.

**Found by** a model testing the clients and connectors.

**Promise.** A node [stops at a failed write or sync](../../docs/storage.md#failures), and never retries one.

**How it showed.** Syncs of `crossings.db` failed with `EIO` at the slave's node. No key from the peer was relayed, yet the node ran on with `/readyz` at 200 and no alarm, and `status` exited with 0.
Once syncs worked again, it confirmed a key in the same file, with no restart. That was so in 4 of 4 runs, and the control held in 2 of 2. No loss of a key was staged.

**Cause,** at `39c58c8e`. The thread in `Book::jobs` (`crates/site/gateway/src/book.rs`) logs any error, sleeps for a second and opens the file again. Jobs fail as `overloaded` meanwhile.

**The same mistake elsewhere.** Read, not run: a damaged file and a full disk take the same path. The book still counts as caught up afterwards, although the kernel may have dropped its pages.

**Tests.** `bugs/cases/w914_book_goes_on_after_a_failed_sync.py`.
