# S3760: after a lost disk, a backlog still holds up its own retries, and some sites altogether

**Known issue.** On a line of 10 Mbit/s the wait is about 15 s for each 100,000 waiting keys, and twice that for keys within the site. It is what the fixes of [S3701](S3701.md) and [S3705](S3705.md) leave.

**Found by** the model that made those fixes.

**Promise.** SVC33 and SVC34.

| Who waits for every deed | Why |
|---|---|
| A retry for a waiting key, at the site or at its recovery node | A digest says only that its token may be known |
| Every call, if the backlog is of keys within the site | Only their deeds hold their pads at the keepers |
| Every call, after an old disk or after both disks of a site with a standby | A disk or a partner would pass for one that has the deeds |
| Every call, if the site's view has a former recorder | Deeds must come in the order of their recorders |

**A fix to try.** Give each digest the name of its call's first deed, so that a retry can ask for its own page. That makes the digests five times as large.

**Test.** `a_backlog_within_a_site_would_not_hold_up_its_other_pairs`, in `crates/lab/sim/tests/scripted/backlogs/lost_disks.rs`.
