# P29: one slowish disk at a covered site costs three rekeys in ten

**Found by** a model testing the fix of [L31](L31.md), which caused it. One machine synced in 15 ms and the other in 105 ms, and neither was left behind.

**Cause.** A reply waits for up to two commits, so calls fail from 95 ms on. A disk is left behind only when one commit takes 100 ms longer there than at the other.

**Open.** A fix was tried and undone. It also left a disk behind, for 10 s at a time, once three commits in a row had taken 70 ms there and 35 ms more than at the other.
That saved the calls, but took the cover from sites whose disks were within the limit, so that a SIGTERM or a crash stopped them ([S58](S58.md)).

**To try.** Leave behind only a disk that is over the limit of 90 ms, and take it back as soon as its syncs are quick. Let a machine that is stopping stay until its follower is in step.
Two machines on one disk, whose syncs queue behind each other's, must keep their cover.

**Test.** `one_disk_that_is_a_little_too_slow_…` in `crates/lab/sim/tests/scripted/readiness.rs`, expected to fail.
