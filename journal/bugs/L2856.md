# L2856: `retire-node` loses a key within a silent node, if its one neighbour is back on a very recent copy

**Found by** a model testing the core.

**Promise broken.** OPS65, OPS66 and KEY3. The threat model says that such a copy passes for current, but names only the loss of a partner's keys.

**Takes** one dead node, and one old disk, within the budget.

**Steps.** `north` is the only neighbour of `west`, and its recorder. Copy its disk. Alice takes a key for Anna, both at `west`. Kill both nodes, and start `north` on the copy. Run `evacuate west --stopped` and `retire-node west`, with no `--force`.

**Expected** a refusal, since only the disk of `west` has the key. **Got** exit status 0, and 400 for Anna.

**How often.** 4 of 4, with copies up to 1 s old. It was refused with the disk kept, emptied or 3 s old, once each. It was also refused in all 10 runs with another keeper or recorder.

**Cause.** A machine's custody (`crates/site/core/src/machine/census.rs`) lists deeds, and says whether its recording is whole only after a recovery. `check_no_key_is_within` (`crates/operator/cluster/src/departures/custody.rs`) takes an empty list for none. `check_has_its_keys` notices only a disk that the witnesses caught.

**Fix.** `Custody` now names each node's recorders by the last view that the machine has noted, and says whether this run is whole, by the same test as for [W2321](W2321.md). `retire-node` of a silent node is refused unless each recorder of its latest view is whole, or has been given up. A keeper cannot tell that its disk is a recent copy, so keepers alone no longer suffice. A node that never had a recorder has had no such key.

**Cost.** It is also refused after a plain restart of the recorder, while that is silent, and while it runs 0.5.0. Start the node, or use `--force`. A site whose recovery its recorders have stored is retired as before.

**Test.** `nor_on_that_of_a_recorder_that_has_restarted` in `crates/keybraid/tests/processes/last_copies.rs`.
