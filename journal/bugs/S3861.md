# S3861: a restart keeps a link dry for hours, if its far device answers 503 for a dropped backlog

**Known issue.** The node that draws the link's keys must restart while the link is passing that backlog. The fix of [L3785](L3785.md) brought it, so it is in no release.

**Found by** a model testing that fix, on 7afa3dd1.

**Promise broken.** `docs/devices.md`: a node copes with a far end that has dropped keys, and keeps failing for them while it serves its status.

**Steps.** A link of 20 kbit/s has 30,000 keys in its near device that the far one lacks, and answers 503 for. Restart the near node after seven tries.

**Expected** that the link gets past them. With that restart it takes 46 s on b8b24627, and 71 s on 0.5.0. **Got** 19,613 still ahead after 200 s. The verdict at the 40th try dropped 635 keys. By the schedule, the link is dry until the 2,560th, after 2.5 hours.

**Control:** with no restart it takes 144 s.

**Cause.** The far node counts the failures (`FAILURES_TO_A_LACK` in `device/src/device.rs`), and the near one grows the flush (`Flush::guess` in `carrier/link/devices.rs`). The restart sets the flush back to 8 s of key, while the verdicts stay ever further apart. After the sixth there is none. [L3862](L3862.md) is the reverse.

**Test.** `of_the_near_node` in `bugs/cases/s3861_restart_upsets_a_flush.py`.
