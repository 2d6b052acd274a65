# W18: a collected key was recorded as expired

**Found by** a model checking records of clients under faults. One trail said `delivered` and the other `expired`.

**Cause.** The source wrote its entry before the report of the collection had come.

**Fix.** The source first has the destination erase the key, and waits up to 100 ms for a recount. If the destination is out of reach, the entry still rests on what the source knows.

**Test.** `a_key_that_is_collected_just_before_it_ends_…` in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`.
