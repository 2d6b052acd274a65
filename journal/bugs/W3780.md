# W3780: an emptied disk passes `audit verify` if its witnesses have each lost a disk before

It takes a lost disk at each witness, one at a time, and then one at a node that has recorded no event since. All must fall within ten minutes. The fix of [W2457](W2457.md) brought it, so it is in no release.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** TRL11: `verify` exits with 1 for a trail that is on a new disk.

**Steps.** Start each witness of `west` on an empty disk, and wait until it has compared its trail. Do the same at `west`. Export its trail, and verify that.

**Expected** `rolled-back`, and exit code 1, as on bc15efe4. **Got** `Unbroken`, and 0. A query only notes that the trail begins late.

**Control:** it holds if the witnesses keep their disks.

**Cause.** A run that began its trail now drops the core's `rolled-back` alarm (`Job::NoteRollback` in `engine/disk.rs`), and leaves the entry to its witnesses' tips. A witness with a new disk gets a tip only at the node's next event, or after `REPEAT_EVERY`, which is 600 s.

**Fix.** A new trail that the views show to be behind records `rolled-back` once it is witnessed, unless a witness had its predecessor's tip. Until it is witnessed, `verify` fails anyway.

**Cost.** A replacement fails `verify` if none of the first witnesses to answer has that tip. A run that ends before it is witnessed leaves the entry to the tips alone.

**Test.** `a_new_trail_that_is_found_behind_says_so_unless_a_witness_knew_its_predecessor` in `crates/site/store/tests/audit.rs`. The script, which failed without the fix, holds with it.
