# L1080: a hand-over hides a lost disk from `retire-node`

**Known issue.** If one end of a pair loses its disk while the other is stopped, and then hands over to a new standby, `retire-node` of the stopped one exits with 0. Their acknowledged keys get a final 400. Start it first, and wait for a clean `status`.

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `retire-node` of a node that does not answer is refused for at least an hour after a lost disk "at any node that has had applications" (`docs/operations.md#how-a-machine-leaves`).

**Trigger.** Alice, at west, gets four keys for Bob, at east. West is stopped, and east restarts with an empty disk. East gets a standby, which becomes active. `retire-node west` exits with 0, and Bob gets 400. With no hand-over it is refused, and he gets the keys once west is back.

**Cause.** `check_has_its_keys` (`crates/operator/cluster/src/departures/lost_disks.rs`), the fix of [L936](L936.md), reads only the trail of the machine that is active now. A standby copies its partner's ledger, with whatever that lacks, but not its `rolled-back` entry. By reading, a takeover does the same.

**Fix to try.** Read both machines' trails, and refuse if one is silent. That leaves a machine that was removed or replaced since, so also count it as a loss if every trail of an older node begins within the lifetime.
