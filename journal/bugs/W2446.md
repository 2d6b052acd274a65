# W2446: another node's copies can push a node's own entries out of its audit trail

Any node can send false `issued-copy` and `delivered-copy` entries, and enough of them to use up the retention. A collector keeps the true ones.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Cause.** A recorder writes the copies that it is sent into its own trail, and `[audit] megabytes` drops the oldest entries, whoever wrote them. It cannot check that a copy is true.

**Fix** (`audit/own.rs`). The machine's latest own entries are stored again as they leave the chain's start, up to half of the size limit before compression. That is about a fifth of the trail. Gaps are left out, since the trail's beginning then says as much. A sample of 32 blocks gives the date from which they fit, eight times in each turn of the trail. Copies can use the rest, whoever sends them.

A budget for each sender was not taken. A copy does not say which node sent it, and a chain can only lose its start. Refusing a full sender would also leave its entries on one disk.

**Cost.** On a machine whose trail is full, and over four fifths copies, its own entries are written more than once and repeat in a collector's exports. True copies then have up to a fifth less room. A full trail decodes 32 blocks for each eighth of its size. False copies can still push out true ones, whose originals remain, and own entries beyond that share.

**Test.** `copies_from_another_node_do_not_push_out_a_nodes_latest_own_entries` in `crates/site/store/tests/audit.rs`. Its first case was an expected failure.
