# P3745: a slow far device with a backlog gives under half of its link's rate

**Found by** a model testing link devices.

**Promise.** DEV2 and B7. The manual allows a device 128 ms a key at 2 kbit/s.

**Takes** plain use: 5,000 keys in the store when the nodes start.

**Steps.** As in S2599's second case, but the far end takes 120 ms for each key. Count the link's intake from 70 s to 270 s.

**Expected.** The link's rate. **Got.** 44% of it, with 3,022 keys still in the store.

**How often.** 2 of 2. Release 0.5.0 kept nothing. The control, with no backlog, kept 100%.

**Cause** (read, not traced). The window in `crates/site/core/src/carrier/link/window.rs` grows eightfold with each block, whatever that took. So it keeps coming back to a block that outlasts `FETCH_TIMEOUT`, which is lost whole. [S3743](S3743.md) and [S3744](S3744.md) lose blocks in the same way.

**Fix.** One rule covers this, S3743 and S3744: what a device is asked for follows the time that it was seen to take, and a refusal that is about time changes no size. The window now grows only to what the far end would fetch in 30 s at the last block's pace. A block that took longer narrows it.

**Cost.** The first block of a backlog can still time out, as in S2599. Such a link gets its key in blocks up to 30 s apart.

**Test.** `a_slow_far_device_with_a_backlog_gives_the_links_rate`, in `crates/lab/sim/tests/devices/stored.rs`, fails without it.
