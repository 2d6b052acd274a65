# L3742: a link drops its near device's whole store while the far one answers 404 to everything

**Found by** a model testing link devices.

**Promise.** DEV22, and `docs/devices.md`: while the far device is down, a link loses only the block that was under way.

**Takes** one ordinary fault: for some seconds the far device's web server, or a proxy before it, runs without the key service. No key is dropped there.

**Steps.** A link of 20 kbit/s has 90,000 good keys in its near device. For 12 s the far one answers 404 to every request, for its status too.

**Expected.** The keys wait in the device, as they do if it answers 503. That cost 2,050 keys.

**Got.** The leader drew and dropped all of them, which is 19 minutes of the link's key. They count in `link_unkept_bytes_total`, and no alarm was raised.

**How often.** 2 of 2, and 2 of 2 on release 0.5.0. The control, with 503, holds.

**Cause** (read; the counts fit). `is_about_the_key` in `crates/site/device/src/device.rs` takes any 4xx but 408 and 429 for a lacking key. Only for 401 and 403 does it ask whether the status is refused too. Each `Lacking` then flushes eight times as much as the last. [L2590](L2590.md)'s window does not apply.

**Fix.** At a device that has served its status in this run, a 4xx means a lacking key unless its status now gets the same.

**Cost.** One more request for each refused fetch. A device whose status this run has never seen is judged as before, since it may have none.

**Test.** `a_far_end_that_begins_to_refuse_its_status_alike_lacks_no_key` in `crates/site/device/tests/device.rs`. The script, which failed without the fix, holds with it.
