# W42: after its source restarted, a collected key was recorded as expired

**Found by** a model that recorded clients' requests and checked them against the trails.

**How it showed.** A slave took keys and gave no sign of reading them. Their source restarted, and they ended before it had a session with the slave's node. One trail said `delivered`, and the other `expired`.

**Cause.** The source kept the news of the collection only in memory. And with no session it did not ask before it wrote the entry.

**Fix.** It stores that news. In its first 2 s it also waits for the session, and asks. A destination that stays out of reach still cannot say what it had yet to report.

**Cost.** A record at the source for each key that is sent and not seen to be read.

**Test.** `a_key_that_its_slave_was_sent_is_not_recorded_as_expired_after_a_restart` in `scripted/delivery/revocation.rs`.
