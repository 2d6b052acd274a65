# P29: one slowish disk at a covered site cost three rekeys in ten

**Found by** a model testing the fix of [L31](L31.md), which caused it. One machine synced in 15 ms and the other in 105 ms, and neither was left behind.

**Cause.** A reply waits for up to two commits, so calls fail from 95 ms on. A disk was left behind only when one commit took 100 ms longer there than at the other.

**Fix.** It is also left behind once three commits in a row have taken 70 ms there, and 35 ms more than at the other. A lower limit for a single commit would have made a takeover of every hiccup.

**Cost.** Such a site has no cover. It tries the slow disk again after 10 s, for one commit.

**Test.** `a_disk_that_is_a_little_too_slow_…` in `crates/lab/sim/tests/scripted/readiness.rs`.
