# W906: a batch that was half collected under 0.3.0 gets a second set of keys

**Known issue.** For one `key_lifetime_s` after `finalise`, a retry for a batch that was half collected under 0.3.0 can get new keys, if its home has lost its disk or been recovered.

**Found by** a model testing the fix of [W603](W603.md).

**Promise broken.** A retry gets no second set of keys (`CHANGELOG.md`, `docs/api.md#lost-replies`). Release 0.3.0 answers 400.

**Trigger.** Alice gets four keys under a token, and Bob collects two. Over 3 s later west is upgraded, or it is lost after its recovery node was. Alice repeats her call. No machine is bad, and no key is lost. It showed for keys between two nodes and within one.

**Cause.** `untie_if_partial` (`crates/site/core/src/stock/ledger/retries.rs`) and `replay_inherited` (`stock/salvage.rs`) take a short batch with no ended deed for one that was never answered. Release 0.3.0 keeps no such deed.

**Partly fixed.** A home whose own disk has the batch answers 400 ([W907](W907.md)). Until `finalise`, a short batch that only deeds tell of gets 503 and frees no token. After that nothing says which release wrote a deed, so the doubt lasts until 0.3.0's keys have expired. The script covers only the time before `finalise`.

**Test.** `w906_half_collected_batch_across_an_upgrade.py`. It is marked `by-timing` only because it needs `KEYBRAID_0_3_0`.
