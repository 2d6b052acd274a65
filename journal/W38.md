# W38: a moved slave's collected key was recorded as expired

**Found by** a model testing the delivery of keys. The master's node had restarted cleanly, and the slave had kept its connection.

**Cause.** The new home reported nothing until the key was read, and the source noted only in memory that it had been sought.

**Fix.** The new home tells the holders once it has written the reply (`Handed`), and they store that. A former home repeats it to a source that restarts.

**Cost.** One more message and record for each such key. If every holder misses the message, the key is still recorded as expired.

**Test.** `a_key_that_was_sent_at_a_new_home_is_not_recorded_as_expired` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
