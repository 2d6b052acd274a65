# S3703: on a line of 10 Mbit/s, a standby that has restarted begins its copy again and again

**Known issue.** The site serves, but has no cover. Give its two machines a faster line to each other.

**Found by** a model testing the system's limits, on 1be23e1e. Release 0.5.0 has it too.

**Promise.** SVC33 and DSK28, on the line that `docs/production.md` asks for. No page asks for more between a site's machines. `/syncedz` waits for the same copy, so an upgrade cannot go on.

**Takes** one orderly restart, a partner's line of 10 Mbit/s, and a few megabytes of reserves or waiting keys.

**Steps.** West has two reserves of 12 s at 2 Mbit/s, less than a link of 20 kbit/s holds by default, and 12,800 waiting keys. The kernel holds each machine's line to 10 Mbit/s, with a queue of 100 kB. West stays covered. Restart its standby.

**Expected** cover within seconds. **Got** a standby that goes from `catching-up` to `waiting` and back: 38 times in 30 s, and 30 times on 0.5.0. With 300,000 keys and an empty disk it was still doing so after 170 s.

It showed in every run that had the kernel's limit and these reserves, one of them on quiet cores and one with only 128 waiting keys. Through a proxy that limits each connection and loses nothing, it showed in 2 of 4 runs.

**Control.** At 100 Mbit/s it holds. At 20 Mbit/s, the copy took 3 to 4 s in two runs. At 10 Mbit/s with young links of 40 kbit/s and no backlog, it took under a second.

**Cause** (read; times from the log). A follower gives up 300 ms after a beat is overdue (`OUTSIDERS_PATIENCE`, in `core/src/machine/roles/following.rs`), and the log shows it doing so 340 to 500 ms into each copy. Only a whole `Lead` counts as a sign of life. A part is `COPY_PART_BYTES`, 128 kB, plus its last record (`replication/standby.rs`). That takes over 100 ms on this line, and overflows its queue, so one repeat by TCP can use up the rest. Which of these uses the time was not traced. Each new session starts from the first record.

**A fix to try.** Size parts by the time that the last one took, starting small. Count bytes that arrive as life, and be more patient during a copy, since that machine could not take over anyway.

**Test.** `a_copy_would_end_although_each_part_is_slow_to_come`, in `crates/lab/sim/tests/scripted/standbys/stalls.rs`, is expected to fail. The simulated line has no queue to overflow, so it runs at 2 Mbit/s to make a part as late. No fix has been tried.
