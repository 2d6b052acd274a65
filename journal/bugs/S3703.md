# S3703: on a line of 10 Mbit/s, a standby that has restarted begins its copy again and again

**Found by** a model testing the system's limits, on 1be23e1e. Release 0.5.0 has it too.

**Promise.** SVC33 and DSK28, on the line that `docs/production.md` asks for. No page asks for more between a site's machines. `/syncedz` waits for the same copy, so an upgrade cannot go on.

**Takes** one orderly restart, a partner's line of 10 Mbit/s, and a few megabytes of reserves or waiting keys.

**Steps.** West has two reserves of 12 s at 2 Mbit/s, less than a link of 20 kbit/s holds by default, and 12,800 waiting keys. The kernel holds each machine's line to 10 Mbit/s, with a queue of 100 kB. West stays covered. Restart its standby.

**Expected** cover within seconds. **Got** a standby that goes from `catching-up` to `waiting` and back: 38 times in 30 s, and 30 times on 0.5.0. With 300,000 keys and an empty disk it was still doing so after 170 s.

It showed in every run that had the kernel's limit and these reserves, one of them on quiet cores and one with only 128 waiting keys. Through a proxy that limits each connection and loses nothing, it showed in 2 of 4 runs.

**Control.** At 100 Mbit/s it holds. At 20 Mbit/s, the copy took 3 to 4 s in two runs. At 10 Mbit/s with young links of 40 kbit/s and no backlog, it took under a second.

**Cause.** Each end gave up on the other 300 ms after a message was due, and only a whole part counts as one. A part is 128 kB and its last record, and a piece of reserve can be 256 kB. That takes 300 ms on this line, and overflows its queue, so that TCP must repeat packets. Each new session starts from the first record.

**Fix.** While a copy is under way and no view names the standby, both ends wait 5 s. Such a standby could not take over anyway. An offer from a new run of it ends the silent session at once.

**Cost.** If the active machine dies in silence during a copy, its partner says `catching-up` for 5 s, and ignores a `take-over` meanwhile. Its calls are refused as promptly as before.

**Test.** `a_copy_ends_although_each_part_is_slow_to_come`, in `crates/lab/sim/tests/scripted/standbys/stalls.rs`, was seen to fail without the fix. The simulated line has no queue to overflow, so it runs at 2 Mbit/s.
No build could have passed that test's first form: its reserves grew by 6 Mbit/s, and what they already held takes the line 36 s, where it allowed 30. It now stops the devices, and allows 60 s. `so_it_does_while_the_links_make_key` has thinner links that go on, and the old 30 s. It too was seen to fail without the fix.
The first script, with the kernel's 10 Mbit/s, held in its one run on real processes. That build waited 2 s.

**A lead that is not traced.** A model testing the fix saw it hold, also with kills in mid-copy. But in 3 of about 25 copies at 10 Mbit/s, all onto an empty disk, the standby went back to `waiting` soon after its copy had ended, and copied everything again. That took up to five copies and 36 s, and once left no cover after 35 s. It could not be repeated on demand, and has no test. The guess is that a member, which waits only 50 ms, gives up behind one large message on that line.
