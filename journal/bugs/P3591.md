# P3591: a node that is catching up over a lossy line can refuse a few milliseconds late

**Not fixed, and listed under [P3592](P3592.md),** which has the same symptom. Its seed now passes, and shows it again with `light_share` at 0.3 and `eased_part` at 0.7. A restarted node with no standby refused a call as `catching_up` after 206 ms, where 192 is usual.

**Found by** the fault search, on seed 8796184422843, one of 750 with bad lines. Syncs take 10 ms, two other nodes have just restarted, and one of those is behind a line of 400 ms that loses 40%.

**Promise.** A refusal within 200 ms.

**Cause.** Not traced. Three calls that came at 74.190 to 74.196 s were all refused at 74.396. The seed passes on 0.5.0 and `749389c6`, and fails from `93bc404b`. Any change of timing redraws a seed, so it may be older.

**Test.** `the_seed_of_p3591_passes` in `crates/lab/sim/tests/search.rs`. No test shows it any more.
