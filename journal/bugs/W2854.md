# W2854: W2501 also gives a second key to a retry within a site that has a recovery node

**Found by** a model testing the core.

**The cause is W2501's.** This script checks that its fix covers wrapped keys, whose keepers have the token too.

**Promise broken.** RTY1, RTY3, RTY8, DSK2.

**Takes** one kill and one lost disk.

**Steps.** Six masters at `west` call with tokens for Anna, also there. All have a recovery node, and the site is 20 ms from its witnesses. Kill the standby under load. A moment later kill the active machine, and empty its disk. Start both, and repeat every answered call.

**Expected** the same keys. **Got** others for 1 to 5 of about 180 retries. Anna collected both.

No acknowledged key was lost: she collected all 718 in the first run.

**How often.** In 3 of 4 rounds of that run, and in a second run. With the disk kept, 0 of 5 rounds. It also held in 3 rounds where the recorder was paused first, and in one where a recovery and `evacuate --back` came between.

**Cause.** For a guarded site, `commit_order::awaits` withholds a wrapped key's token too. The standby's disk has the key and its wrap, is past the deed's position, and lacks the token. `Recordings::page` then leaves the deed out. The deposits did not make up for it.

**Fix and cost.** As for [W2501](W2501.md).

**Test.** `so_does_a_token_within_the_site` in `crates/lab/sim/tests/scripted/mid_call/old_disks.rs`.
