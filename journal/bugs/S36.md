# S36: one SKIP call stopped the keys of a name's next holder

**Found by** a model testing the delivery of keys. Over one path, the masters of a name that was revoked and enrolled again got `shortage` for good.

**Cause.** The fix of [L21](L21.md) remembered blind slaves by name alone.

**Fix.** The record and the message carry the name's revocation count, and bind only that holder.

**Test.** `the_next_holder_of_a_blind_slaves_name_starts_afresh` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
