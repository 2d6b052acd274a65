# A27: the slave's node delivered a revoked master's keys

**Found by** a model testing the operator's tools. It had been down during `revoke` and `enrol`, and the master's node was down now.

**Cause.** Only the master's node withdrew keys.

**Fix.** The counts in the tag, as in [A1](A1.md).

**Test.** `keys_are_erased_although_the_masters_node_has_restarted_or_was_down` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`.
