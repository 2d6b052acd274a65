# W906: a batch that was half collected under 0.3.0 gets a second set of keys

**Known issue.** If a slave collected part of a batch while the master's node ran 0.3.0, a retry at an upgraded home or recovery node gets new keys, while the rest of the first are still valid.

**Found by** a model testing the fix of [W603](W603.md).

**Promise broken.** A retry gets no second set of keys (`CHANGELOG.md`, `docs/api.md#lost-replies`). Release 0.3.0 answers 400.

**Trigger.** Alice gets four keys under a token, and Bob collects two. Over 3 s later west is upgraded, or it is lost after its recovery node was. Alice repeats her call. No machine is bad, and no key is lost. It showed for keys between two nodes and within one.

**Cause.** `untie_if_partial` (`crates/site/core/src/stock/ledger/retries.rs`) and `replay_inherited` (`stock/salvage.rs`) take a short batch with no ended deed for one that was never answered. Release 0.3.0 keeps no such deed.

**Fix to try.** Free a token only if its keys are known to come from a release that keeps ended deeds. At the home, keys that its own disk ties to the token were committed whole, so only recalled ones can be part of a batch. That would mend [W907](W907.md)'s restart too.

**Test.** `w906_half_collected_batch_across_an_upgrade.py`. It is marked `by-timing` only because it needs `KEYBRAID_0_3_0`.
