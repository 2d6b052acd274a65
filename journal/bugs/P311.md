# P311: being one delta behind cost a node as much as a new map

**Closed.** A head that revokes names for the first time is put in force like a delta. Saving it does not read the log again, and deltas that have come another way start no reload.

**Found by** reading the node for [a run in three regions](../measurements/continent.md).

**Cause.** In a stream, a revocation's head often comes ahead of its delta. The node then gathered all its revocations afresh, gave the core a new configuration, and parsed up to 16 MiB of
deltas while the next one waited for its files. A comparison with a neighbour that lost a race with the relay read the whole directory.

**Test.** `a_revocation_overtakes_a_gap_and_deltas_spread_from_one_node` in `editions/deltas.rs`, for the first of the three.
