# W41: a key that a moved slave asked for in vain was never recorded as expired

**Found by** a model testing the clients. The trail had only `issued`.

**Cause.** Being sought took the key out of its pair's quota, and that was read as having been sent.

**Fix.** The key's own stored word on whether it was sent decides.

**Test.** `a_key_that_its_slave_sought_in_vain_is_recorded_as_expired` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
