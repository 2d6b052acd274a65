# W453: a node of 0.2.0 gives out keys that never cross

**Closed.** A foreign application's line has empty `peers`, and its partners in `crosses_to`. A node that knows no gateways answers 401, as a run of 0.2.0 confirmed.

**Found by** a model [testing gateways](../reviews/gateway.md). It was never released.

**How it showed.** The new command enrolled `zoe --behind south` in a running network of 0.2.0. Its nodes skipped `behind`, and gave `alice` a key that nobody could collect.

**Test.** `a_node_that_knows_no_gateways_pairs_a_foreign_application_with_none`, in `crates/keybraid/tests/processes/gateway/enrolling.rs`.
