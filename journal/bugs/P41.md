# P41: a slow device's link stayed down long after its far end was back

**Found by** a model testing the fix of [P38](P38.md), which caused it.

**How it showed.** A far device answered 400 for 15 s. The near one was slow and had a backlog, and the link yielded nothing for 50 s more.

**Cause.** What was thrown away grew eightfold with each lacking block, whatever time that took, and no block is tried meanwhile.

**Fix.** A flush also ends after 2 s, or after a quarter of the time since the first lacking block. So a slow device still spends more and more of its time on a backlog that is really lost.

**Test.** `a_slow_device_is_soon_back_…` in `crates/lab/sim/tests/devices/habits.rs`.
