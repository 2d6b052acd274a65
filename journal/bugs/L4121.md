# L4121: once a recovered site is retired, one keeper's lost disk loses the keys within it and frees their tokens

**Known issue.** A waiting key gets 400. A retry gets other keys, even if the slave has just collected the first under a token. Release 0.5.0 has it too.

**Found by** a model walking through random commands and faults with keys waiting.

**Promise.** RTY1, RTY3 and REC8, which asks only that the recovery node keep its disk. `docs/recovery.md` does say that such keys have one copy, in parts at the recovery node and the keepers. As in [L3902](L3902.md), one could count the dead site as the first of two lost disks, but its keys never get a second copy.

**Steps.** Alice and Bob are at `a`, with the recovery node `c`. Alice takes two keys under tokens. Kill `a`, wait for `recovered`, `evacuate a --to b --stopped` and `retire-node a`. At `c`, Alice retries for the first key and Bob collects the second under a token. Restart the keeper `x` with an empty disk.

**Expected** both keys, since `c` has had both whole. **Got** 400 for the first, and other keys for a retry of the second, in 5 of 5 runs. Bob's own retry still gets the second.

**Control.** Nothing is lost if a relay that is no keeper loses its disk. If `a` is not retired, the retry gets `catching_up`, and then the same keys once `a` is back.

**Cause.** Not traced. It behaves as if the recovery node asked the keepers again for each retry, kept nothing, and took a missing pad for a finished key.

**Test.** `bugs/cases/l4121_keeper_loses_a_retired_sites_keys.py`.
