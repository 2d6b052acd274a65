# L1080: a hand-over hides a lost disk from `retire-node`

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `retire-node` of a node that does not answer is refused for at least an hour after a lost disk "at any node that has had applications" (`docs/operations.md#how-a-machine-leaves`).

**Trigger.** Alice, at west, gets four keys for Bob, at east. West is stopped, and east restarts with an empty disk. East gets a standby, which becomes active. `retire-node west` exits with 0, and Bob gets 400. With no hand-over it is refused, and he gets the keys once west is back.

**Cause.** `check_has_its_keys` (`crates/operator/cluster/src/departures/lost_disks.rs`), the fix of [L936](L936.md), reads only the trail of the machine that is active now. A standby copies its partner's ledger, with whatever that lacks, but not its `rolled-back` entry. By reading, a takeover does the same.

**Fix.** It reads the trails of both machines, and refuses if one is silent. If a machine of the node has ever been replaced or removed, it also refuses while every trail there is younger than a key's lifetime.

**Test.** `bugs/cases/l1080_hand_over_hides_a_lost_disk.py`.

**Cost.** Retiring a dead node needs both machines of every other home to answer. After one of those is replaced, it can also wait for a key's lifetime. It was not timed alone.
