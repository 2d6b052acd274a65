# W906: a batch that was half collected under 0.3.0 gets a second set of keys

**Found by** a model testing the fix of [W603](W603.md).

**Promise broken.** A retry gets no second set of keys (`CHANGELOG.md`, `docs/api.md#lost-replies`). Release 0.3.0 answers 400.

**Trigger.** Alice gets four keys under a token, and Bob collects two. Over 3 s later west is upgraded, or it is lost after its recovery node was. Alice repeats her call. No machine is bad, and no key is lost. It showed for keys between two nodes and within one.

**Cause.** `untie_if_partial` (`crates/site/core/src/stock/ledger/retries.rs`) and `replay_inherited` (`stock/salvage.rs`) take a short batch with no ended deed for one that was never answered. Release 0.3.0 keeps no such deed.

**What failed.** The first fix went by the protocol in force at the retry. After `finalise` nothing said which release had written a deed.

**Fix.** Each key now stores whether it was issued after `finalise`, and its deed says so in a [rider](../decisions/riders.md). Only such deeds can free a token. Any other short batch gets 503 until its keys end, or 400 from a disk that issued it.

**Cost.** A batch from before `finalise` that really was half recorded gets that 503 too.

**Tests.** `a_batch_that_it_saw_half_collected_gets_no_new_keys_after_finalise` in `crates/keybraid/tests/processes/upgrade/tokens.rs` starts from disks that release 0.3.0 wrote. `nor_does_one_from_before_finalise_…` in `scripted/mid_call.rs` does the same in virtual time.
