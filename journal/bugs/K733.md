# K733: two nodes get the same `mask.key`

**Found by** a model testing storage.

**What happens.** Two operators each add a node, and one loses the race. `pull` tells her to make the change again, and she does. Her node now has the next number, but its bundle keeps the `mask.key` of the old number, which is the winner's node's.
Every command exits with 0. Each of the two nodes can then remove the other's mask. In the script the winner is the new node's only neighbour, so it has the pad, the deposit and the mask of every key within that node, which the trail calls hybrid.
(The script compares the files. It does not unwrap a key.)

Likewise, two networks that are made with the same `--ca-cert` and `--ca-key`, such as a trial and production, get the same mask for each node number. So a trial's bundle holds a production node's mask, in its first epoch, which gives all later ones.

**Trigger.** Plain use: `add-node` in a copy that is behind (the script uses `--offline`), then `pull`, then `add-node` again. Or one CA for two networks.

**Promises broken.** `docs/keepers.md#the-mask`: the mask comes from a secret "which no other node has". `docs/threat-model.md`: a keeper sees "a pad and the key's deed, which say nothing of the key" (SEC1, SEC2).

**Cause.** `derived_mask` (`crates/operator/cluster/src/deployment/save.rs:324-327`) depends only on the CA's key and the node's **number**. `give_mask_key` (line 280) keeps any file that is in the bundle's folder, and `pull` leaves the loser's folder there.

**The same elsewhere (by reading).** The loser's first bundle has the winner's mask whatever is done next, so a machine that was given it keeps that mask after its revocation. And the winner's directory derives another mask for the re-added node than the one installed,
so a replacement or standby from there cannot open its wraps. A proposal under approvals that lapses may leave a folder in the same way.

**Runs.** Each function showed in 2 of 2, and the first once more by hand. Both controls held.

**Fix.** A new node's record has a salt, from its name and its network's random number, and its mask is derived with that (`deployment/masks.rs`). A mask that lies in a new machine's folder is set aside, whether this directory adds the machine or takes it by `pull` or `approve`.

**Not chosen.** With a salt drawn at random, two operators who race to add the same node would derive different masks, and either's bundle may be the one installed.

**Nodes with no salt.** `finalise` gives each a `second-mask.key`, derived with a salt in the map, and exits with 0 only once every machine has it. One that lacks it raises `no-mask`, and `sync` sends it.
The machine mixes it into each epoch's mask (`core/src/masks.rs`). The unmixed masks still open earlier wraps, and are erased as before.

**Not chosen for those.** Replacing `mask.key` would swap a mask that an operator wrote by hand for one that the CA's key gives. It also needs a second chain, and a rule for when that ends. Switching at an epoch would make `finalise` wait hours for a renewal.

**What failed.** A wrap under an unmixed mask no longer vouches for its token, since its keeper may have that mask. At first that dropped the token, so a retry after a lost disk was served as a new call. Now the token stays, and its retry is refused.

**Cost.** One more hash for each wrap at those nodes, which was not timed. If such a node loses its disk within a key's lifetime of `finalise`, a retry for an earlier key with one keeper gets `catching_up`. Its slave can still collect it. Keys from before `finalise` stay as exposed as they were.

**Tests.** `a_second_mask_hides_later_keys_from_a_node_with_the_same_first_and_loses_no_earlier_one` in the simulator, `finalise_gives_its_nodes_second_masks_which_a_lost_disk_and_a_backup_keep` on release 0.3.0's folders, and `bugs/cases/k733_two_nodes_with_one_mask.py`.
