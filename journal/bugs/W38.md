# W38: a moved slave's collected key was recorded as expired

**Found by** a model testing the delivery of keys. The master's node had restarted cleanly, and the slave had kept its connection.

**Cause.** The new home reported nothing until the key was read, and the source noted only in memory that it had been sought.

**Fix.** The new home tells the holders once it has written the reply, until they have stored that, as in [W36](W36.md). A former home repeats it to a source that restarts.

**Cost.** A source that cannot hear the new home until the key's lifetime is over still records it as expired. It must erase the key then, and cannot know.

**Tests.** `a_key_that_was_sent_at_a_new_home_is_not_recorded_as_expired` in `crates/lab/sim/tests/scripted/delivery/moved.rs`, and `holders_that_were_down_do_not_record_…` in `visits.rs` beside it.
