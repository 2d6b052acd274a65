# L2590: while the far device is down for seconds, a link draws and drops the near one's whole store, uncounted

**Found by** a model testing gateways and devices.

**Promise.** DEV22 (what a link cannot keep stays in the device), DEV23 (discards are counted), B11.

**Takes** one ordinary fault: the follower's device is out of service, and loses nothing.

**Steps.** The manual's satellite link (0.0926 kbit/s, `burst_s = 10800`). The far device closes every connection for 15 s, while a pass of 3,906 keys arrives.

**Expected.** The pass waits in the near device.

**Got.** The leader drew about 320 keys a second, and dropped them all. Applications got 176 keys, then `shortage`, with the next pass three hours away. `link_unkept_bytes_total` stayed 0 for 124,992 lost bytes, `report` listed no discard, and no `no-key` was raised. In one run, an ordinary link of 20 kbit/s likewise lost a backlog of 90,000 keys within 5 s.

**How often.** 3 of 3, one with a device that answers 503. The control gave the whole pass, 2 of 2.

**Cause (read; the counts fit).** `Intake::on_confirm` (`crates/site/core/src/carrier/link/intake/leader.rs`) drops a block that comes back `Unavailable`. `Device::on_unavailable` sets no pause, and the room has not shrunk, so `draw` takes as much again at once. `unkept_bytes` (`balance.rs`) counts only confirmed intake.

**Fix.** Each device has a [window](../../crates/site/core/src/carrier/link/window.rs). When the far end cannot fetch a block or a seed, the link pauses for a quarter of the outage so far, and tries again with the least that makes a block. The pause grows to a second, or until the tries cost a tenth of the link's rate. Each confirmed block widens the window eightfold.
What is drawn and never confirmed now counts in `link_unkept_bytes_total`.

Naming the failed block again was not taken. The far device may have given a part of it, and would then say that it lacks the block, which flushes the backlog.

**Cost.** A link comes back up to one pause later, and takes four blocks to regain its size.

**Test.** `a_pass_stays_in_its_device_while_the_far_one_is_down_…`, in `crates/lab/sim/tests/devices/stored.rs`.
