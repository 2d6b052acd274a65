# A15: keys taken from a standby during `revoke` survived it

**Found by** a model checking records of clients under faults. A thief's last few keys reached the honest slave.

**Cause.** The active machine erased keys once, and then served calls that its lagging standby had admitted.

**Fix.** Each call carries the counts that it was admitted at. The node refuses it if it knows higher ones, and otherwise puts them in the tag. See [A1](A1.md).

**Test.** `a_call_that_a_lagging_standby_admitted_is_not_served` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`.
