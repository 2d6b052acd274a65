# L629: after a pause, a book's clock races, and ends new keys at once

**Closed.** The book's clock never makes up lost time. A row also [stays as long as its pad](L784.md), whatever that clock says.

**Found by** a model checking a record of clients' calls.

**How it showed.** A master gets a key across a gateway, and its slave gets a final 400 for it 0.3 s later. The lifetime is 10 s, and the key was issued after the fault had ended.

**Trigger.** The slave's node and its gateway are paused for over twice `key_lifetime_s`, here 40 s. A pause of over one lifetime already shortens new keys' lives. By default that needs an hour, so it matters most with short lifetimes. No machine is bad.

**Promises broken.** B1, KEY18, GW1, GW12 and DSK2 ("any kills, pauses").

**Cause,** at `39c58c8e`. `keep` (`crates/site/gateway/src/book.rs:168-171`) adds one second to the book's clock for each commit, for as long as `swept` lags. After a pause of N seconds, the next N commits each add a second, however quickly they come. A row that is put meanwhile gets `until` from the lagging clock (`book.rs:191`), and is deleted `keep_s` commits later.

**The same mistake elsewhere.** By the code, the lag also builds up with no pause: while a disk hangs, and in an idle book, where each turn takes a second plus its commit, and counts as one second. So a book that has idled for weeks races at the next burst. Rows of voids end early in the same way.

**Tests.** `the_clock_does_not_race_after_a_pause`, in `crates/site/gateway/src/book/tests.rs`, and `bugs/cases/l629_books_clock_races_after_a_pause.py`.
