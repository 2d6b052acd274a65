# L2444: a key is lost if both of its nodes lose their disks before one has sent it to the other

**Limit of the design.** That is past the fault budget. `one-copy` is raised for as long as a key is at risk.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Why there is no fix.** The link key that carried it has been erased, so its two nodes have the only copies. Shares at further nodes would cost link key for each, and only raise the number of disks that it takes. A large backlog has one copy for longer than it need, which is [S3220](S3220.md).

**Test.** `a_key_would_outlive_the_disks_of_both_of_its_nodes_in_turn`, in `crates/lab/sim/tests/scripted/restoring.rs`.
