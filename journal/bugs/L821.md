# L821: a master's retry erases the only wrap of a moved slave's key

**Found by** a model following other models' leads.

**How it showed.** The lost site was retired, and the slave moved on from the recovery node. After the master's retry there, the slave got a final 400.

**Cause.** The retry asked the lost site for the key, and took its retirement to mean that the key was finished.

**Fix.** While a wrap's keepers are in service, only their word or a reading ends it. If a key's destination is retired, its source is asked. [The decision](../decisions/ending-an-estate.md) has the options.

**Test.** `a_retry_ends_no_wrap_whose_slave_has_moved_on` in `crates/lab/sim/tests/scripted/recovery/estates.rs`.

**Cost.** That retry gets 503 until the key has ended, since keepers send a pad only to its slave's home.
