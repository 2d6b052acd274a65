# W907: after an old disk, a half-collected batch gets a second set of keys

**Found by** a model testing the fix of [W603](W603.md).

**Promise broken.** A retry gets no second set of keys, and a token holds through a restart or a lost disk (`CHANGELOG.md`, `docs/api.md#lost-replies`).

**Trigger.** Alice gets four keys under a token, west's disk is copied, and Bob collects two. West starts on the copy, and Bob's node 3 s later. A retry gets 400. After one more restart it gets four new keys. With Bob's node up throughout it showed only now and then, once with a lost disk in place of the restart. Keys within a node held. No key is lost.

**Cause** (read, not traced). In `crates/site/core/src/stock/ledger/`, `review_deed` (`deeds.rs`) discards the recorder's ended deed, since the old disk holds that key and the deed has no seal. `on_unlisted` (`reconcile.rs`) then has `on_outdated` take the token from each collected key, so `Retries::finish` leaves no ended deed. The next run finds a short batch with none, and `untie_if_partial` frees the token.

**Fix.** Only a batch whose keys were all recalled from deeds, and never answered by this disk, is taken for partly recorded. A commit has a whole batch, so any other is short only of finished keys.

That left two ways to lose the sign: a disk from before the call itself, and ended keys that were forgotten while the rest of their batch had yet to come back.
So an old disk's finished key now leaves a deed as any other does, and no ended key is forgotten while a deed of its call is parked.

**Test.** `w907_old_disk_unties_a_half_collected_batch.py`, and `nor_does_one_…` in `crates/lab/sim/tests/scripted/mid_call.rs`.
