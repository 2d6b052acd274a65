# L2590: while the far device is down for seconds, a link draws and drops the near one's whole store, uncounted

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** DEV22 (what a link cannot keep stays in the device), DEV23 (discards are counted), B11.

**Takes** one ordinary fault: the follower's device is out of service, and loses nothing.

**Steps.** The manual's satellite link (0.0926 kbit/s, `burst_s = 10800`). The far device closes every connection for 15 s, while a pass of 3,906 keys arrives.

**Expected.** The pass waits in the near device.

**Got.** The leader drew about 320 keys a second, and dropped them all. Applications got 176 keys, then `shortage`, with the next pass three hours away. `link_unkept_bytes_total` stayed 0 for 124,992 lost bytes, `report` listed no discard, and no `no-key` was raised. In one run, an ordinary link of 20 kbit/s likewise lost a backlog of 90,000 keys within 5 s.

**How often.** 3 of 3, one with a device that answers 503. The control gave the whole pass, 2 of 2.

**Cause (read; the counts fit).** `Intake::on_confirm` (`crates/site/core/src/carrier/link/intake/leader.rs`) drops a block that comes back `Unavailable`. `Device::on_unavailable` sets no pause, and the room has not shrunk, so `draw` takes as much again at once. `unkept_bytes` (`balance.rs`) counts only confirmed intake.

**Fix.** Keep the block and name it again, or draw only backed-off probes until one is confirmed. Count what is drawn and never confirmed, as S2599's losses are too.

**Test.** `bugs/cases/l2590_far_device_restarts_during_a_pass.py`.
