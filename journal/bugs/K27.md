# K27: a sole neighbour could read a key within one node

**Found by** a model that reviewed the design. It is **fixed**.

**How it shows.** A lone machine with one neighbour issued a key between two of its own applications. The neighbour stored all of it, and the key was marked only as single-path. Two keepers could rebuild any such key.

**Cause.** The key was just the XOR of its shares, so that it would outlive the node's disk.

**Fix.** It also has a mask, which no keeper holds. See [hybrid-keys](../decisions/hybrid-keys.md). A bundle from release 0.2.0 has no `mask.key`, so in a network with no third node to hold a mask it must be installed again. Until then the trail says that such keys are not hybrid.

**Tests.** The stories of `scripted/hybrid/masks.rs`, and `a_key_is_hidden_from_a_sole_neighbour_and_outlives_its_machine_and_bundle`. `they_recover_every_key_once_the_mixing_is_taken_out` shows the bug.
