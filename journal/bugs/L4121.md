# L4121: once a recovered site is retired, one keeper's lost disk freed the token of a key that its slave had

A retry got other keys, although the slave had just collected the first under a token. A waiting key gets 400, which is left as [L4043](L4043.md). Release 0.5.0 has it too.

**Found by** a model walking through random commands and faults with keys waiting.

**Promise.** RTY1, RTY3 and REC8, which asks only that the recovery node keep its disk. `docs/recovery.md` does say that such keys have one copy, in parts at the recovery node and the keepers. As in [L3902](L3902.md), one could count the dead site as the first of two lost disks, but its keys never get a second copy.

**Steps.** Alice and Bob are at `a`, with the recovery node `c`. Alice takes two keys under tokens. Kill `a`, wait for `recovered`, `evacuate a --to b --stopped` and `retire-node a`. At `c`, Alice retries for the first key and Bob collects the second under a token. Restart the keeper `x` with an empty disk.

**Expected** both keys, since `c` has had both whole. **Got** 400 for the first, and other keys for a retry of the second, in 5 of 5 runs. Bob's own retry still gets the second.

**Control.** Nothing is lost if a relay that is no keeper loses its disk. If `a` is not retired, the retry gets `catching_up`, and then the same keys once `a` is back.

**Cause.** A keeper whose source has retired can never get a lost pad back, and reports it as gone, as it does a finished one. The recovery node ended the key's deed on that word, which frees its token 3 s later.

**Fix.** It does not while it holds the key as a guest (`Common::on_gone`). It also raises `one-copy` while it has a wrap from a retired site, as [L3902](L3902.md) does for keys between sites.

**Cost.** The retry gets `catching_up` until the guest is finished. It cannot be given the guest, which lacks the tag key that would check its deed's seal.

**Not taken.** A keeper could stay silent about such a pad for a key's lifetime. But then a key that is truly lost would hold up its token and its slave for over an hour.

**Tests.** `a_keepers_lost_disk_frees_no_token_of_a_key_that_its_slave_can_still_have` and the next, in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`. Both fail without the fix.
