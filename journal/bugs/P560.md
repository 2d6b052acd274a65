# P560: a restart with a backlog can make refusals 40 ms late

**Known issue.** While a node works through tens of thousands of keys after a restart, mostly with a lost or old disk, its refusals can be up to about 40 ms late, above all if its syncs are slow. It was seen only in virtual time.

**Found by** the fault search: `keybraid search --seed 10995116280929`.

**Cause.** The ledger [commits a backlog in parts](P420.md), but parts that come in one turn, or while the disk is busy, are joined again.
In that seed a peer lists 47,000 keys within 2 ms, and one commit has them all. The simulator counts 27 ms for that turn, and a waiting call is refused after 208 ms.
Seed 9895677650229 has a commit of 33,000 records, with syncs of 10 ms. In 8796178032512 one has 20,000, 15 s after an old disk. In 8796178034208 one has 14,000, and no disk of that node was lost. In the test, a commit of 74,000 records takes 44 ms.

**Fix to try.** Take the next part of a backlog only once the last has gone to the disk.

**Test.** `a_backlog_that_comes_back_to_a_slow_disk_…` in `crates/lab/sim/tests/scripted/waits.rs`.
