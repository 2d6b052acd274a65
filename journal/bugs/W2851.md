# W2851: a retry gets a second key after the new home's lifetime, while the first still waits

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** RTY17 and RTY8, read with KEY21: the node that issued a key decides its lifetime. RTY1 allows new keys after `key_lifetime_s`, and does not say whose. W786's page likens that to keys that have expired.

**Takes** two dead nodes, and sites with different lifetimes.

**Steps.** `west` and `east` keep keys for an hour, and the others for 10 s. Alice gets a key under a token. Kill `west` and its recorder. Run `replace-witnesses` for the recorder, and `move alice --stopped` to a 10 s node. She retries there.

**Expected** `catching_up` for the hour. **Got** another key, 10 s after the move. Bob collected both.

**How often.** 3 of 3. With an hour everywhere, it held in 2 of 2.

**Cause,** by reading; the time fits. `Stays::expire` (`crates/site/core/src/stock/deeds/stays.rs`) ends a doubt by this node's own `limits.key_lifetime_s`. The keys were issued under the former home's.

**Fix.** Use the former home's `longest_key_lifetime_s` from the signed map, or 3,600 if it has none, as `retire-node` does.

**Elsewhere,** not run: `Overwritten::review` also uses only the present setting, so a fall may end a waiting key early there. And a key that the old home issued after a restart or rise lasts longer still.

**Test.** `bugs/cases/w2851_doubt_ends_before_the_keys.py`.
