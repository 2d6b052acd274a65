# S614: a node waits for ever for a recorder that `remove-standby` has taken away

**Found by** a model testing the core.

**What happens.** `west` has one machine, and is stopped cleanly. Meanwhile an operator removes another node's standby. `west` starts on its current disk, and `sync` exits with 0. Alice gets `catching_up` for as long as she tries, with every machine of the network running.

**Trigger.** No fault, only clean stops and commands. `west`'s recorder must have been that second machine, which happens if the witness's first machine was away when `west` stopped. So it needs a witness with a standby, as in a network with few relays.

**Promise broken.** A node waits only "while that recorder is down", and the remedy is to start that node (`docs/recorders.md#when-the-machine-restarts`). Here the node runs. Service returns within 30 s of the last fault.

**Cause.** `crates/site/core/src/machine/recorder/recall.rs:69` stops waiting for a recorder whose *node* is gone or retired, but not for a machine that has left the map. `remove-standby` does not ask whether the machine is any node's recorder.

**The same mistake elsewhere** (read, not run). `machine/recovery/bequests.rs` has the same test, so a recovery node would wait for that machine too. The removal also destroys the second copy of `west`'s deeds, with no warning, and so does `retire-node` of a recorder whose node is down.

**Fixed in part.** By [W683](W683.md)'s rule, a running recorder stays while it has a token or wrap of a node that is down. One that has none, or is dead or forced out, still leaves.

**Fix.** The signed inventory keeps the record of a standby that has been removed. Nodes read that (`crates/site/config/src/past.rs`), and neither a restart nor a recovery node waits for that machine. That the map merely has no standby would not do: it may be from before one was added.

**What failed.** A list in the map came first. Release 0.3.0's commands would refuse it, so a removal before `admin finalise` left none.

**Tests.** `a_restart_waits_for_no_standby_that_the_map_says_was_removed` in `crates/lab/sim/tests/scripted/recorders.rs`, `nodes_know_of_a_standby_that_was_removed_before_an_upgrade_was_finalised` in `processes/standbys.rs`, and `bugs/cases/s614_recorder_was_a_removed_standby.py`.

**Cost.** A node parses the edition's records at each whole edition. That was not timed.
