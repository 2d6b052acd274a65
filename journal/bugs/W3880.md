# W3880: before `finalise`, a retry gets new keys if release 0.5.0 succeeds a site that was still fetching its deeds

**Found by** a model testing the fix of [S3701](S3701.md), on f4991183. It is new with that commit.

**Promise.** RTY1, and that releases can be mixed, and a machine can go back, until `finalise` (`docs/runbooks.md`).

**Takes** an upgrade that is not finalised, one empty disk with over a second of deeds to fetch, and a machine of 0.5.0 that takes the role during the fetch.

**Steps.** Alice leaves 80 calls of 128 keys waiting, each under a token. Start west with an empty disk on a slow line. Once it serves a new token, start it on 0.5.0. Or add a standby that runs 0.5.0, wait for `covered`, and kill the first machine. Alice repeats each call.

**Expected** the same keys. **Got** new keys for 64 to 71 of the 80 after going back, in 3 of 3 runs, and for 52 and 61 at the standby, in 2 of 2.

**Control.** With this release as the successor, every retry got its keys, in both ways. So it did on going back after the fetch.

**Cause** (read). `Recall` defers deeds whatever the formats in force (`may_defer`, in `core/src/machine/replication/recorder/recall.rs`). Only `recall_from` then says that the disk lacks them, and release 0.5.0 does not read that. It takes the disk for whole, and does not fetch the older deeds.

**Fix.** A site defers deeds only after `finalise`.

**Cost.** Until then it waits for every deed, as release 0.5.0 does.

**Test.** `before_finalise_a_site_serves_only_once_it_has_every_deed`, in `crates/lab/sim/tests/scripted/backlogs/lost_disks.rs`, fails without it.
The tester's script holds with it, in both ways.
