# A2442: a node that is cut off goes on serving a revoked caller

**Known issue.** It lasts until the node hears of the revocation. `revoke` exits with 1 and names each node that has not.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Why it stays.** A node that is cut off sees the same whether or not a revocation has been made. So it must serve in both cases, or refuse in both. A lease would bound the first by choosing the second: every cut that outlasted it would stop healthy pairs, and keep slaves from keys that their masters already use. That breaks the promises that a covered site serves through a cut, and that both ends get a key or neither does. It would also rest a rule of safety on a timer.

**Test.** `a_node_that_is_cut_off_would_soon_stop_serving_a_slave_that_the_others_have_revoked`, in `crates/lab/sim/tests/scripted/delivery/revocation.rs`.
