# L605: retiring a slave's former home leaves its waiting keys on one disk, with no warning

**Closed.** `retire-node` is refused while the node has the second copy of a key that another node has issued and that is unfinished.

**Found by** a model testing the core.

**How it showed.** Alice at `west` has a key for Bob at `east`. The operator follows the manual: `move bob --node south`, and then `retire-node east`. Both exit with 0, and say nothing of keys. `status` says "No alarms". The key now has one copy, for the rest of its lifetime. `west` later loses its disk, and Bob gets a final 400.

**Trigger.** Those two commands, with every machine running, and then one empty disk at any time before the slave collects. That is one bad machine, with three witnesses.

**Promise broken.** Acknowledged keys survive one node's empty disk (`docs/protocol.md#what-each-failure-costs`, and the fault budget). A machine leaves "so that nothing is lost" (`docs/operations.md`). The threat model excuses a key only if "both of its nodes lose their disks before one has sent it to the other". One could count the retirement as the first loss, but it is an orderly command, and nothing ever sends the key anywhere.

**Cause.** `crates/operator/cluster/src/departures/only_copies.rs:163-170` is content with *one* other copy. `crates/site/core/src/stock/forwarding.rs` moves no key until its slave names it, and a guest is not kept across a restart. `stock/one_copy.rs:20` leaves retired peers out, so `one-copy` is not raised. A key within one node is treated better: its keeper cannot be retired while it waits.

**The same mistake elsewhere** (read, not run). The mirror case, in which the master moves and its old node is retired. And if the one remaining holder is a site that is lost and recovered, a retry gets new keys, since `stock/salvage.rs` (`fetch`) takes a retired destination to mean that the key is gone.

**Runs.** `l605_retired_home_leaves_one_copy.py`: shown in 3 runs of 3. The control held.

**Cost.** A former home stays until those keys are collected or expire.
