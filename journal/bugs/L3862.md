# L3862: a link drops its near device's whole store, if the far node restarts while its device's key service is out

**Found by** a model testing that fix, on 7afa3dd1.

**Promise broken.** DEV22, and that fix's bound: an outage costs about five times the key that the link makes in it.

**Steps.** A link of 20 kbit/s has 90,000 good keys in its near device. The far one serves its status, answers 503 for every key, and drops none. Restart the far node after seven tries.

**Expected** a loss like the control's. **Got** all 92,860 keys dropped by 45 s. With the same steps bc15efe4 loses 2,048, and 0.5.0 loses 19,456.

**Control:** with no restart it loses 7,697.

**Cause.** The restart sets the far node's count of failures back, so its third and fifth give two more verdicts. The near node goes on from its last flush, and drops 8 and then 64 times as much. [S3861](S3861.md) is the reverse.

**Fix** and **cost.** Those of [S3861](S3861.md).

**Test.** `a_doubtful_far_device_costs_four_times_the_links_rate_whichever_end_restarts`, in `crates/lab/sim/tests/devices/stored.rs`. The tester's script failed without the fix, and holds with it.
