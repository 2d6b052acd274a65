# P37: one device's small far store throttled the link's other devices

**Found by** a model testing the clients and connectors.

**How it showed.** Beside a pair of devices whose far end held 10 keys, a pair that made 200 kbit/s gave 36. The fix of [S39](S39.md) caused it.

**Cause.** A draw had one size for all of a link's devices, which was the least of their limits. A flush likewise drew every device empty.

**Fix.** A draw gives each device its own size.

**Cost.** None.

**Test.** `a_small_far_store_holds_back_no_other_device` in `crates/lab/sim/tests/devices/habits.rs`.
