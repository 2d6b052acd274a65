# S54: calls that a slow disk refused filled the master's quota for an hour

**Found by** a model testing the fix of [L31](L31.md).

**How it showed.** Syncs at a master's node took 220 ms for 25 s, and each call had a new `Idempotency-Key`. Long after the disk had recovered, the pair was still refused as `quota`.

**Cause.** A call that is refused for a late commit keeps its keys for a retry. They stayed, and counted, for their whole lifetime.

**Fix.** The node knows that no reply has carried such keys, so it gives them up after 10 s with no retry answered. It first unties them from the token, and erases them once that is durable.
Otherwise a crash could leave a retry with keys that the slave's node had erased. A later retry gets new keys.

A restart forgot which keys were unseen, so those of the last 10 s lived out their lifetime. That is now stored with each key, and told to the [recorder](../decisions/recorders.md), which covers a crash before the slow disk has it.
A retry stores that it has had the keys before it is answered. If it is refused too, it takes that back at once. Any reply then waits for the recorder to have the latest of those changes.

**Limit.** A run gives up only keys that its own disk shows no reply to have carried. It keeps them if the disk was lost, or if the crash came between a retry and the sync of its refusal, just as for any call that a crash interrupts.
Numbering the changes would let the recorder's word overrule the disk's. That was turned down: a replaced run can reach a higher number than the one that answered, which would lose a key.

**Replaced.** Giving keys up lost some that another node or run had given to a retry ([L600](L600.md), [L628](L628.md)). They now [stay, and count towards no quota](../decisions/one-authority.md).

**Tests.** `calls_that_a_slow_disk_refused_do_not_fill_the_quota` in `scripted/keepers.rs`, and `keys_that_a_slow_disk_kept_from_their_master_fill_no_quota` in `scripted/delivery/quota.rs`.
