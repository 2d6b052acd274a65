# W2446: another node's copies can push a node's own entries out of its audit trail

**Known issue.** Any node can send false `issued-copy` and `delivered-copy` entries, and enough of them to use up the retention. A collector keeps the true ones.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Cause.** A recorder writes the copies that it is sent into its own trail, and `[audit] megabytes` drops the oldest entries, whoever wrote them. It cannot check that a copy is true.

**A fix to try.** Give each sender a budget, apart from the node's own entries. Take copies only from nodes that this one is a witness of.

**Test.** `copies_from_another_node_would_not_push_out_a_nodes_own_entries`, in `crates/site/store/tests/audit.rs`. It writes the copies straight to the store.
