# S54: calls that a slow disk refused filled the master's quota for an hour

**Found by** a model testing the fix of [L31](L31.md).

**How it showed.** Syncs at a master's node took 220 ms for 25 s, and each call had a new `Idempotency-Key`. Long after the disk had recovered, the pair was still refused as `quota`.

**Cause.** A call that is refused for a late commit keeps its keys for a retry. They stayed, and counted, for their whole lifetime.

**Fix.** The node knows that no reply has carried such keys, so it gives them up after 10 s with no retry answered. It first unties them from the token, and erases them once that is durable.
Otherwise a crash could leave a retry with keys that the slave's node had erased. A later retry gets new keys.

**What is left.** A restart forgets which keys were unseen, so those of the last 10 s live out their lifetime.

**Test.** `calls_that_a_slow_disk_refused_do_not_fill_the_quota` in `scripted/keepers.rs`.
