# L936: `retire-node` can lose keys whose lifetime was raised by hand

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `retire-node` of a node that does not answer is refused if keys need its disk (`docs/operations.md#how-a-machine-leaves`). Only `--force` goes ahead whatever is lost.

**How it showed.** Alice, at west, got four keys for Bob, at east. West was stopped, and east restarted with an empty disk. `evacuate --stopped` and `retire-node west` exited with 0, and Bob got 400, in 3 runs of 3. In the control west is started again first, and he gets the keys.

**Cause.** `check_its_disk_is_not_needed` (`crates/operator/cluster/src/departures/custody.rs`) only asks that each other home has an active machine. It takes that machine to have its copies, although it may be waiting for the silent node to send them again. The check on pads, just below, does ask (`has_its_keys`).

**Fix.** One function, in `departures/lost_disks.rs`, judges every node whose word the retirement rests on: other homes, those that leave too, keepers, and the sources of pads. Such a node must be admitted, and its trail must show no old disk, empty disk or damage within a key's lifetime. The check on pads had gone by the `rolled-back` alarm, which ends after a minute or a restart.

**Not chosen.** A stored mark for each peer, cleared once the two have compared, would refuse less. It needs a new record, and an empty disk cannot tell how many stocks there were to compare.

**Cost.** After any home loses a disk or is replaced, a dead node that had applications cannot be retired for `key_lifetime_s`, and at least an hour, even if the two had compared since. It can be evacuated and replaced meanwhile.

**A lifetime that has fallen.** The check first looked back only over today's `key_lifetime_s`, and trusted the trail to cover that. Now the directory keeps each node's longest (`deployment/history/lifetimes.rs`), from the settings that it has signed and from what machines say their keys still have. The second covers a fall that 0.4.0 signed. A trail that retention has cut shorter refuses the retirement.
Dating each fall would shorten the wait, but a node that is cut off goes on under the old setting, so no date is safe. So the longest ever holds, and one that is longer than the trail leaves only `--force`.

**A lifetime that was raised by hand** was unknown until a command had heard of it, and a stopped node cannot say. Now the signed map has each node's longest, and a machine refuses a longer one: at a reload, at a start and in `--check`.
The check at a start was at first missing, so an edit and a restart still lost keys. A model that tried the fix found that.
It holds from `finalise` on, which first notes what each machine has. Before it, and for a node that `finalise --force` left out, the lifetime is unknown, and the check looks back over the whole trail.
Cutting the setting down silently was not chosen, since keys would then end before their owner expects. Nor was telling the witnesses of a rise, which a node that is cut off cannot do.

**Tests.** `a_lifetime_is_raised_only_by_signing_it`, `bugs/cases/l936_retiring_the_last_holder_of_a_key.py`, and `a_silent_node_is_not_retired_on_the_word_of_a_trail_that_is_shorter_than_a_keys_life`.
