# S905: keys of refused calls stop a pair once the slow disk is replaced

**Found by** a model testing the fix of [L600](L600.md).

**Promise broken.** Such keys "count towards no quota" (`docs/api.md`). This is [S54](S54.md) again. Release 0.3.0 served the pair after the same steps.

**Trigger.** Some syncs at the master's node are slow, so calls with new tokens are refused after they have taken keys. The node then starts on an empty disk, as it would if the slow one were replaced. The script sets `quota_keys` to 32. The default needs 100,000 such keys within a lifetime, which is about 800 refused batches of 128.

**How it showed.** The pair was served before the disk was lost, and after a plain restart. On the empty disk every call got `quota`, with or without a token. The master never had the keys' IDs, so only retrying each old token would let its slave collect them.

**Cause.** Only the node's own disk says that a key is unseen. `facts_of` (`crates/site/core/src/stock/ledger/deeds.rs`) now always sets `is_unseen` to false, and `believe` counts each recalled key as passed. These keys used to end after 10 s, so few could come back.

**Fix.** The deed has the mark again, and a recalled key that has it counts towards no quota. It ends no key.

**Test.** `s905_unseen_keys_fill_the_quota_after_a_lost_disk.py`.
