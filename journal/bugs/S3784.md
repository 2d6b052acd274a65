# S3784: a link stays dry for hours if its far device drops a backlog and stops serving its status

The device must have served its status earlier in the node's run. The fix of [L3742](L3742.md) brought it, so it is in no release.

**Found by** a model testing that fix, on b8b24627.

**Promises broken.** DEV2 and DEV5: a node copes with a missing status, and with a far end that has dropped keys and answers 4xx for them.

**Steps.** A link of 20 kbit/s has 5,000 keys in its near device that the far one lacks, and answers 400 for. That begins to answer 404 for its status, and serves all later keys.

**Expected** that the link gets past the backlog, as 0.5.0 and bc15efe4 do within 10 s. **Got** 2,922 dropped keys still ahead after 60 s, going at about one in 2 s.

**Control:** it holds if the device still serves its status.

**Cause.** `Device::has_status` never lapses, so `is_about_the_key` takes every 4xx for an outage, even one that differs from the status's.

**Fix.** A 4xx is an outage only if the status gets the same one. And a device that serves a key while its status fails counts as one with no status again.

**Cost.** A front end that refuses keys and the status with different codes is taken for a device that lacks keys, as in 0.5.0.

**Test.** `a_far_end_that_begins_to_refuse_its_status_alike_lacks_no_key` in `crates/site/device/tests/device.rs`. The script, which failed without the fix, holds with it.
