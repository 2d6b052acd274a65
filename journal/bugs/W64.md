# W64: a crash of the slave's node had a collected key recorded as expired

**Found by** a model testing the core on real processes. The slave's node was killed just after its reply, and the trails later had `delivered` and `expired`.

**Cause.** The `delivered` entry was durable before the reply left, but the key's own mark followed up to 0.6 s later. So did a guest's [visit](W36.md).

**Fix.** The reply's commit also stores that the key is in a reply, and a key with that mark is never recorded as expired. Only a first reply that is known not to have left takes it back.

**Cost.** Each `dec_keys` commit rewrites its keys' page, as `enc_keys` does at the source. A key whose reply was lost in the crash has `delivered` and no `expired`.

**Tests.** `a_key_is_not_recorded_as_expired_if_…` in `scripted/delivery/lifetimes.rs` and `visits.rs`.
