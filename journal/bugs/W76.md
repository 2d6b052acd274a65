# W76: an old disk recorded a key that was read as expired

**Found by** a model testing on real processes. After a revocation, the slave's node came back on an old disk while the master's was down.

**Cause.** A destination records a revoked key that still waits. It did not ask whether its disk may be old.

**Fix.** Until it has compared ledgers, such a disk [drops](L74.md) the key and leaves the entry to the source. If that is gone, nobody can tell, and there is no entry.

**Cost.** The name's next holder gets 503 for that key, not 400, until the master's node is heard.

**Test.** `an_old_disk_leaves_it_to_the_source_to_record_a_revoked_key` in `crates/lab/sim/tests/scripted/delivery/dropped.rs`.
