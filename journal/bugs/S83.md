# S83: a device that forbade expired keys stopped its link

**Cause.** Only 400 and 404 meant that the far end lacked a key, and so flushed the near end's backlog.

**Fix.** Every 4xx does, but 408 and 429. A 401 or 403 does not if the device refuses its status in the same way: the node is then shut out, and the backlog is good.

**Test.** `a_far_end_that_forbids_a_key_but_not_its_status_lacks_that_key` in `crates/site/device/tests/device.rs`.
