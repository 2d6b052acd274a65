# S54: calls that a slow disk refused filled the master's quota for an hour

**Known issue.** Keys that a slow disk kept from their master stay for their lifetime, and count in its quotas, if the node restarts within 10 s.

**Found by** a model testing the fix of [L31](L31.md).

**How it showed.** Syncs at a master's node took 220 ms for 25 s, and each call had a new `Idempotency-Key`. Long after the disk had recovered, the pair was still refused as `quota`.

**Cause.** A call that is refused for a late commit keeps its keys for a retry. They stayed, and counted, for their whole lifetime.

**Fix.** The node knows that no reply has carried such keys, so it gives them up after 10 s with no retry answered. It first unties them from the token, and erases them once that is durable.
Otherwise a crash could leave a retry with keys that the slave's node had erased. A later retry gets new keys.

**What is left.** A restart forgets which keys were unseen, so those of the last 10 s live out their lifetime. They count in the master's ten quotas, and not in the pair's own.
Storing that would take a commit on the slow disk for each refusal, and another before any retry was answered. It would still miss a crash just after the refusal, whose disk is the same as if the reply had left.

**Tests.** `calls_that_a_slow_disk_refused_do_not_fill_the_quota` in `scripted/keepers.rs`. `keys_that_a_slow_disk_kept_from_their_master_are_erased_after_a_restart_too` in `scripted/delivery/quota.rs` is expected to fail.
