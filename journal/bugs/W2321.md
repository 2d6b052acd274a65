# W2321: after `move --stopped`, a retry gets new keys if the home's recorder has lost its disk

**Found by** [the last check's seeds](../reviews/last-check-seeds-0.5.0.md), and traced by a model.

**Promise:** RTY3, RTY17.

**Takes:** two faults, within the budget: one node is down, and one other has an old or empty disk.

**Steps.** In a ring of six, a master gets a key with a token. Kill its node. Restart that node's recorder with an old or an empty disk. Run `admin move --stopped`, and retry at the new home. Expected: the same key, or `catching_up`. Got: another key.

**How often.** Both variants showed it in one run each, on 0.5.0 and on 0.4.0. The control, with a sound recorder, gets the same key. This is the cause of seed 12096427907610.

**Cause (traced).** In `machine/recovering.rs`, `on_recovery_message` answers `AskTokens { recorded: Some(home) }` from whatever the recorder has. `Tokens::on_page` takes that for all. `AskFacts`, beside it, says `is_whole`.

**Fix.** `Recordings::page` now says whether the recorder is whole for the period asked about, and `TokenPage` carries that. For a node that has stopped, only a run that was itself sent a whole copy is. Otherwise the stay is in doubt, and `status` reports `tokens-in-doubt` with its remedy. That is no alarm, since 0.5.0's commands could not read a status with a new kind.
A retry whose whole batch the recorder has is still served. The field comes last, so no protocol rises: a recorder of 0.5.0 counts as not whole.

A recorder that had been replaced stayed in an unguarded view until some later one, and its restart would have put the stay in doubt long afterwards. So every site now frees a former recorder as soon as the next has its copy, as guarded ones did.

**Tried and dropped.** The first patch also believed what a recorder had stored at a recovery. But a copy of its disk from an earlier recovery of the same site says the same, and a stay does not name its view. Believing a restarted recorder whose witnesses accept its disk would shorten the wait, but misses recent copies, which is [L2856](L2856.md).

**Cost.** If the recorder restarts after its node has stopped, even with its own disk, that node's moved masters get `catching_up` for new tokens. That lasts until the node is back or retired, or for its [longest lifetime](W2851.md). Calls with no token are served. A change of recorder costs one more view.

**An earlier try.** That fix left a wrong answer after three faults, which the simulator then showed. A guarded site's standby takes over before it has a token, the call is made again there, and the site stops. Its recorder goes back to a copy from between the two tries, and a retry at the new home gets the first try's keys.
Each deed now says whether its source could have such an heir (`Rider::may_be_superseded`). While a stay is in doubt, only the deeds of a source that had none answer a retry. That costs a byte in each deed of a site with a standby. And while its new tokens are refused anyway, so are its known ones. Deeds that 0.5.0 made say nothing, so the new home goes by its map instead, for every deed that it fetches: whether the source has or had a standby. That also refuses known tokens from a time when the standby was away. With the byte in every deed, a lossy line in `bad_lines.rs` served fewer calls than its test allows.
Its test is `a_retry_gets_no_earlier_trys_keys_from_a_recorder_that_has_gone_back` in `crates/lab/sim/tests/scripted/mid_call/order.rs`, which fails without that.

**Tests.** `a_recorder_that_has_restarted_shows_no_token_to_be_new` and the next in `crates/lab/sim/tests/scripted/moves/tokens.rs`, `the_seed_of_w2321_passes`, and `tokens_in_doubt_are_a_trouble_…` in the dashboard's `overview.rs`.
