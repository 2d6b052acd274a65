# P3591: a node that is catching up over a lossy line can refuse a few milliseconds late

**Not fixed, and listed under [P4021](P4021.md).** Its seed now passes, and shows it again with `light_share` at 0.3 and `eased_part` at 0.7. A restarted node with no standby refused a call as `catching_up` after 206 ms, where 192 is usual.

**Found by** the fault search, on seed 8796184422843, one of 750 with bad lines. Syncs take 10 ms, two other nodes have just restarted, and one of those is behind a line of 400 ms that loses 40%.

**Promise.** A refusal within 200 ms.

**Cause,** traced on `93bc404b`. The node is a neighbour's new recorder, and is being sent the older deeds. They come about 60 messages at a time, and each such turn takes 5 to 10 ms. Three calls' time ended in one. So it is not [P3592](P3592.md), whose fix leaves it.

**Test.** `the_seed_of_p3591_passes` in `crates/lab/sim/tests/search.rs`. No test shows it any more.
