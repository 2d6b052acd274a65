# L3785: a link drops its near device's whole store if the far one's key service alone is out for 40 s

It is the cost of the fix of [S3741](S3741.md), and is in no release.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** DEV22, and `docs/devices.md`: while the far device is down, a link loses the block that was under way.

**Steps.** A link of 20 kbit/s has 90,000 good keys in its near device. The far one serves its status, answers 503 for every key, and drops none.

| Build | Good keys dropped after 20 s | After 30 s | After 40 s |
|---|---|---|---|
| 0.5.0 | 9,216 | 13,312 | 17,408 |
| bc15efe4 | 2,048 | 2,048 | 2,048 |
| b8b24627 | 7,693 | 47,703 | All 93,038 |

**Control:** it holds if the status is out too.

**Cause.** Each third failure counts as a lacking key, and each of those flushes eight times as much as the last.

**Fix.** Each verdict that the far end lacks keys drops eight times as much as the last, so each now takes eight times as many failures. An outage of 60 s cost 7,700 keys in one run.

No rule can lose nothing. An outage and a dropped backlog give the same answers until the backlog has been passed, so whatever passes a backlog in some time loses as much in an outage of that length.

**Cost.** A backlog that is refused with 503 takes a fifth to twice the time that the link took to make it.

**Test.** [S3861](S3861.md) has since replaced the count of failures. `a_doubtful_far_device_costs_four_times_the_links_rate_whichever_end_restarts`, in `crates/lab/sim/tests/devices/stored.rs`. The script, which failed without the fix, holds with it.
