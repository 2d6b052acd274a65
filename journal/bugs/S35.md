# S35: a master with many slaves had a pair refused for an hour

**Found by** a model testing the delivery of keys.

**How it showed.** With `quota_keys = 4`, 45 slaves kept their connections. One missed four keys and collected later ones, and its pair then got `quota`.

**Cause.** Since [L4](L4.md), each kept connection's last key counts in the master's ten quotas. Past those, a pair's passed keys counted against the lesser of 256 and its quota, and not against 256.

**Fix.** The two bounds are separate. The quota is always counted from the last key collected, and past the master's ten quotas a pair may also hold only 256 of either kind.

**Cost.** With a quota under 256, each pair of such a master can hold 256 uncollected keys, as the manual says.

**Test.** `a_small_quota_is_still_counted_from_the_last_key_collected_…` in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
