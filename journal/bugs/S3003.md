# S3003: short stalls keep a busy site from ever being covered, and each one lengthens the wait

**Known issue.** Meanwhile the site serves, but `/syncedz` fails.

**Found by** a model testing the system's limits.

**Promise.** SVC33 and DSK28. `/syncedz` waits for the same thing, so an upgrade or a pod's eviction waits too.

**Takes.** a hub's stated load, and a stall of its standby now and then. This is the cause of [S2425](S2425.md)'s "cover 48 s", which needs no backlog and has no bound.

**Steps.** West has a standby, and issues about 8,600 keys a second, all collected at once. Pause the standby for 0.3 s every 15 s, eight times.

**Expected** cover returns within a second or so, since the standby has missed 0.3 s of entries. **Got** west had no cover for 214 s, the last 91 s of them with no stall. No call failed. A second run had 226 s and 104 s.

Under heavier load with no pauses, three restarts of a standby were followed by 13 s, 31 s and over 60 s without cover.

**Control.** The same stalls at 100 keys a second. Cover was back within a second of each.

**Cause** (read). `Refill::take` (`node/src/refill.rs`) compares every entry since `CLOCK_SLACK_MS`, a minute, before `Whole`. It takes 5,000 entries and then sleeps for `SETTLE`, 300 ms, so it does at most 16,000 a second. Any change of role drops the future, and `Whole` is written only 10 s after a comparison has ended. So each stall starts again from the same point, with more to compare. By the same code, a standby with an empty disk needs over half an hour without one stall to copy a full trail of 1,000 MB.

**A fix to try.** Store the progress after each page, so that a comparison resumes. Sleep only for pages with entries from the last `SETTLE`. Compare digests of ranges first, or go by the partner's entry numbers where the trail has not gone back.

**Test.** `bugs/cases/s3003_stall_compares_a_minute_of_the_trail.py`. It shows one stall, after which 76,800 entries are compared although none was missed.
