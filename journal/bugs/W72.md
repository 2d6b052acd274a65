# W72: one large call left the `quota` alarm raised

**Found by** a model testing the reuse of keys. A master once asked for more than `quota_keys`, and then kept one key ahead of its slave.

**Cause.** The alarm lasted until the refused call would fit, or the pair held no key.

**Fix.** Once the pair is served again, or if the call could never fit, the alarm lasts only while there is no room for one key. `status` no longer offers more keys in a request than the quota.

**Cost.** None.

**Test.** `one_large_call_leaves_no_alarm_on_a_pair_that_keeps_up` in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
