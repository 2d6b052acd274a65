# L936: a stopped node is retired with the only copy of a key for another node

**Known issue.** If one end of a pair has lost its disk while the other is stopped, `retire-node` of the stopped one exits with 0, and their acknowledged keys get a final 400. Start it first, and wait for a clean `status`.

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `retire-node` of a node that does not answer is refused if keys need its disk (`docs/operations.md#how-a-machine-leaves`). Only `--force` goes ahead whatever is lost.

**How it showed.** Alice, at west, got four keys for Bob, at east. West was stopped, and east restarted with an empty disk. `evacuate --stopped` and `retire-node west` exited with 0, and Bob got 400, in 3 runs of 3. In the control west is started again first, and he gets the keys.

**Cause.** `check_its_disk_is_not_needed` (`crates/operator/cluster/src/departures/custody.rs`) only asks that each other home has an active machine. It takes that machine to have its copies, although it may be waiting for the silent node to send them again. The check on pads, just below, does ask (`has_its_keys`).

**Fix to try.** Have each other home say whether it has been in step with the silent node since it last started on an old or empty disk, and refuse the removal if not.
