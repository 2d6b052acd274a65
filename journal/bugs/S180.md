# S180: the first good key after failures still waited out their pause

**Found by** a model testing the tunnel agent.

**How it showed.** After a revoked peer was enrolled again, its tunnel got one key and then no other for 17 s, with `interval_s = 2` and `max_age_s = 10`. A device that restarted then would also have waited.

**Cause.** The master set its next round by the pause that the failures had built up, of up to 30 s, and only then cleared that.

**Fix.** A key that works clears the pause first.

**Test.** `a_key_that_works_ends_the_pause_…` in `crates/tunnel/tests/seeded.rs`.
