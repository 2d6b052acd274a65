# P2877: a wrapped `second-mask.key` in the directory makes its node refuse each change of the map

**Found by** a model testing the operator's tools.

**Promise.** HSM15 and OPS49.

**Takes.** Plain use, in a network from before 0.4.0. `storage-key --help` offers `--keep` "for a bundle that has yet to run".

**Steps.** Upgrade from 0.3.0, and finalise. `replace` a machine. Run `storage-key --wrap URI --keep` on its bundle in the directory, and install that. Run `revoke-cert` or `add-link`.

**Expected.** In force everywhere.

**Got.** Each exits with 1: `status 400: a change cannot name a key in a token that the node has not used`. The node does use that token, so the advice does not help.

The harm is small. The revocation held at that node at once, and a `sync` 3 s later exited with 0, presumably since a neighbour had passed the edition on. One straight after the change failed.

**How often.** 1 of 1 from a real 0.3.0, and 3 of 3 in the script. The controls, unwrapped or with newer nodes, pass.

**Cause, traced.** `update_machine` (`crates/operator/cluster/src/sync.rs`) sends the second mask with every new map. `check_names_no_new_key` (`crates/site/config/src/tokens.rs`) takes the wrapped text for a new key's URI, although the node has its mask and would ignore this one.

**Fix.** A node drops a wrapped copy of either mask before that check, if it has that mask already. One that lacks the mask still refuses, and then the message's advice is right. The directory does not derive it afresh, since a mask may have been drawn at random, or derived from an earlier CA.

**Cost.** None.

**Test.** `bugs/cases/p2877_wrapped_second_mask_in_the_directory.py`.
