# L30: a moved slave's deliveries left no trace in a crash

**Found by** a model checking records of clients under faults. The trail had neither `delivered` nor `in-doubt`.

**Cause.** A fetched key was handed over before its record was durable, and such records were deleted at the start unlisted.

**Fix.** As [L31](L31.md): the reply waits for the commit that holds its entry.

**Test.** `a_crash_just_after_a_moved_slave_has_a_key_…` in `crates/lab/sim/tests/scripted/delivery/evidence.rs`.
