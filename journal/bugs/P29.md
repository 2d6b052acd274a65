# P29: one slowish disk at a covered site costs three rekeys in ten

**Found by** a model testing the fix of [L31](L31.md), which caused it. One machine synced in 15 ms and the other in 105 ms, and neither was left behind.

**Cause.** A reply waits for up to two commits, so calls fail from 95 ms on. A disk was left behind only when one commit took 100 ms longer there than at the other.

**Fix.** A disk is also left behind once a commit has taken it 95 ms, and 2.5 times as long as the other. Two syncs that queue at one shared disk differ by twice, so those keep their cover. It is taken back after a second of quicker syncs.
The active machine's claim, which takes a sync of its own, is no longer dropped if the slow disk catches up meanwhile.

**What failed.** Leaving a disk behind from 70 ms, for 10 s at a time, took the cover from sites whose disks were within the limit ([S58](S58.md)).
A machine that gave way at 95 ms still offered itself until 100 ms, so its partner went on following it. Both now use one limit.

**Cost.** A site has no cover while one disk is over the limit.

**Smaller differences.** At 55 and 110 ms a third of the calls were still refused. One such commit looks like two syncs that queue at a shared disk, so the evidence must last:
once one disk alone has been over 95 ms for half a second of commits, that limit applies by itself. If the other disk then proves no better, the half second doubles.

**Tests.** `one_disk_that_is_a_little_too_slow_…` and `nor_does_it_if_the_other_disk_takes_half_as_long`, in `crates/lab/sim/tests/scripted/readiness.rs`.
