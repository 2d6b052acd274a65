# S54: calls that a slow disk refused filled the master's quota for an hour

**Known issue.** If a slow disk has a call and its retry both refused, and the master's node restarts within 10 s, keys that nobody has seen are kept for their whole lifetime. They count towards the master's bound on uncollected keys.

**Found by** a model testing the fix of [L31](L31.md).

**How it showed.** Syncs at a master's node took 220 ms for 25 s, and each call had a new `Idempotency-Key`. Long after the disk had recovered, the pair was still refused as `quota`.

**Cause.** A call that is refused for a late commit keeps its keys for a retry. They stayed, and counted, for their whole lifetime.

**Fix.** The node knows that no reply has carried such keys, so it gives them up after 10 s with no retry answered. It first unties them from the token, and erases them once that is durable.
Otherwise a crash could leave a retry with keys that the slave's node had erased. A later retry gets new keys.

A restart forgot which keys were unseen, so those of the last 10 s lived out their lifetime. That is now stored with each key, and told to the [recorder](../decisions/recorders.md), which covers a crash before the slow disk has it.
A retry stores that it has had the keys before it is answered. So if a retry was under way and refused too, the next run cannot tell and keeps them.

**Tests.** `calls_that_a_slow_disk_refused_do_not_fill_the_quota` in `scripted/keepers.rs`. `keys_that_a_slow_disk_kept_from_their_master_are_erased_after_a_restart_too` in `scripted/delivery/quota.rs`.
Beside it, `and_if_the_slow_disk_refused_a_retry_too` is expected to fail. It holds without the restart.
