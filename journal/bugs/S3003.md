# S3003: short stalls keep a busy site from ever being covered, and each one lengthens the wait

Meanwhile the site served, but `/syncedz` failed.

**Found by** a model testing the system's limits.

**Promise.** SVC33 and DSK28. `/syncedz` waits for the same thing, so an upgrade or a pod's eviction waits too.

**Takes.** a hub's stated load, and a stall of its standby now and then. This is the cause of [S2425](S2425.md)'s "cover 48 s", which needs no backlog and has no bound.

**Steps.** West has a standby, and issues about 8,600 keys a second, all collected at once. Pause the standby for 0.3 s every 15 s, eight times.

**Expected** cover returns within a second or so, since the standby has missed 0.3 s of entries. **Got** west had no cover for 214 s, the last 91 s of them with no stall. No call failed. A second run had 226 s and 104 s.

Under heavier load with no pauses, three restarts of a standby were followed by 13 s, 31 s and over 60 s without cover.

**Control.** The same stalls at 100 keys a second. Cover was back within a second of each.

**Cause** (read). `Refill::take` (`node/src/refill.rs`) compares every entry since `CLOCK_SLACK_MS`, a minute, before `Whole`. It takes 5,000 entries and then sleeps for `SETTLE`, 300 ms, so it does at most 16,000 a second. Any change of role drops the future, and `Whole` is written only 10 s after a comparison has ended. So each stall starts again from the same point, with more to compare. By the same code, a standby with an empty disk needs over half an hour without one stall to copy a full trail of 1,000 MB.

**Fix.** Trails are compared again only when a machine has left its role or a session has ended. A standby that stalls for under a second keeps its session, and gets every entry with its commit.
A comparison waits 300 ms once, in place of for each page, and then rests for three times as long as each page took.

| Time without cover, with 76,800 entries in the last minute, in two runs each | Before | After |
|---|---|---|
| A short stall. The script first looks after 1 s. | 5.0, 5.1 s | 1.0, 1.0 s |
| A stall of 2 s | 4.9, 5.1 s | 2.0, 2.2 s |

**Cost.** A comparison takes up to a quarter of a core while it lasts. After a restart or a cut it still reads a minute of the trail, which by these figures takes about 10 s at a hub's stated load.

**Test.** `trails_are_compared_again_only_if_the_machines_have_parted` in `crates/site/node/src/refill.rs` pins the rule, of which the old code had no part. The figures are from the script that found the bug, which went by timing and is deleted.
