# S3861: a restart keeps a link dry for hours, if its far device answers 503 for a dropped backlog

**Found by** a model testing that fix, on 7afa3dd1.

**Promise broken.** `docs/devices.md`: a node copes with a far end that has dropped keys, and keeps failing for them while it serves its status.

**Steps.** A link of 20 kbit/s has 30,000 keys in its near device that the far one lacks, and answers 503 for. Restart the near node after seven tries.

**Expected** that the link gets past them. With that restart it takes 46 s on b8b24627, and 71 s on 0.5.0. **Got** 19,613 still ahead after 200 s. The verdict at the 40th try dropped 635 keys. By the schedule, the link is dry until the 2,560th, after 2.5 hours.

**Control:** with no restart it takes 144 s.

**Cause.** The far node counts the failures (`FAILURES_TO_A_LACK` in `device/src/device.rs`), and the near one grows the flush (`Flush::guess` in `carrier/link/devices.rs`). The restart sets the flush back to 8 s of key, while the verdicts stay ever further apart. After the sixth there is none. [L3862](L3862.md) is the reverse.

**Fix.** The far node counts nothing, and says of each such fetch that it was doubtful. The near node then drops four times what the link has made since the last doubtful try. Neither keeps a schedule that a restart could upset.

**Cost.** Such a backlog takes a third of the time that the link took to make it, and an outage loses four times what the link makes in it. It takes a new message, which release 0.5.0 skips. A far node of that release sends none, so beside one the link tries a key at a time.

**Test.** `a_doubtful_far_device_costs_four_times_the_links_rate_whichever_end_restarts`, in `crates/lab/sim/tests/devices/stored.rs`. It needs the new verdict, so only the tester's script could fail without the fix. That holds with it.
