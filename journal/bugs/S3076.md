# S3076: `evacuate --stopped` stops a recovered master's tokens for an hour, although its recovery node has them all

**Found by** a model testing the core's fixes. It came with the fix of [W2321](W2321.md), and was in no release.

**Promise broken.** `docs/recovery.md`: a recovered application is served at its recovery node, and "if the site will never return, take step 1 even after a recovery". That page also says that step 1 *ends* the wait for a recorder that may have lost tokens.

**Takes** a lost site, and one orderly restart of its recorder at any time before the evacuation. A recorder that still runs 0.5.0 does as well, with no restart.

**Steps.** Alice is at `west`, with recovery node `spare`. Kill `west`. She is served at `spare`, with new tokens. Restart the other nodes one at a time: she is still served. Run `evacuate west --to spare --stopped`, which exits with 0.

**Expected** service, as on 0.5.0. **Got** `catching_up` for every new token, for all 15 s of the test, and by the rule for an hour or more. `status` shows `tokens-in-doubt`, and advises `retire-node --force`. A plain `retire-node west` is accepted and ends it, but the site can then never return.

**How often.** 3 of 3, and 1 of 1 with a recorder of 0.5.0. **Controls:** with no restart it holds, and on 0.5.0.

**Cause.** The evacuation gives the stay `recorders`, so `Stays::lacking` wants its tokens anew, and the recorder answers for `Period::Stopped`: not whole. `Stays` does not count the estate that this node has already fetched whole (`Estates::is_whole`), from which it served those very tokens a moment before. W2321's "Cost" covers the restart in general, but here there is no doubt.

**Fix.** Once its estate is whole, a recovery node stores for each master that it has what the recorders had of the stay that the recovery ended (`Stays::note_whole_estates`). That is the record that a whole recorder's answer leaves, so no format changes, and later homes are told of it with the tokens. An estate that is not whole counts for nothing, as before.

**Cost.** One small record for each recovered application.

**Not covered.** If the estate never became whole, or the recovery node and its own recorder lose it, the stay is in doubt as W2321 says. That wait is [S3480](S3480.md).

**Tests.** `a_whole_estate_stands_for_its_site_after_an_evacuation` and the next, in `crates/lab/sim/tests/scripted/recovery/estates.rs`.
