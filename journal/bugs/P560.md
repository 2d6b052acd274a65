# P560: a restart with a backlog can make refusals 40 ms late

**Found by** the fault search: `keybraid search --seed 10995116280929`. It was seen only in virtual time.

**Cause.** The ledger [commits a backlog in parts](P420.md), but parts that came in one turn, or while the disk was busy, were joined again.
In that seed a peer listed 47,000 keys within 2 ms, and one commit had them all. The simulator counted 27 ms for that turn, and a waiting call was refused after 208 ms.
Three other seeds had commits of 14,000 to 33,000 records. In the test, one of 74,000 took 44 ms.

**Fix.** Once 4,096 writes await a commit, a node takes no more of its recorder's facts, and asks no peer for its next list of keys, until that commit has begun.

**Cost.** A backlog comes back at no more than about 4,000 keys for each commit. So with syncs of over 8 ms, a site that has lost its disk serves later. Each stock can still add the four lists that are on their way.

**Test.** `a_backlog_that_comes_back_to_a_slow_disk_holds_up_no_call` in `crates/lab/sim/tests/scripted/waits.rs`, which was seen to fail without the fix. The seeds have been redrawn since.
