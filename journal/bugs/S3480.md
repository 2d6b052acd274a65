# S3480: after `move --stopped`, new tokens wait an hour if the site's recorder has only restarted

**Known issue.** It refuses calls with new tokens, and answers none wrongly. It is what the fixes of [W2321](W2321.md) and [W3080](W3080.md) cost.

**Found by** the model that fixed W2321, and a model testing that fix ([S3076](S3076.md)).

**Takes** a dead site, and a restart of its recorder with its own disk before the new home has fetched its tokens. So does a witness that is down beside another that has restarted. A recovered site is spared, unless its estate never became whole, or its recovery node has lost that.

**Steps.** Kill `west`. Restart its recorder. Run `move alice --node new --stopped`. Alice calls with a new token.

**Expected** a key. **Got** `catching_up`, until `west` is back or retired, or for its longest lifetime. `status` reports `tokens-in-doubt`.

**Cause.** A restarted recorder cannot tell its last disk from a recent copy, and only the dead site could.

**A fix to try.** None is known that is safe. Its witnesses notice an old disk only some seconds late ([L2856](L2856.md)). A second recorder would do, but adds a message to every call.

**Test.** `a_recorder_that_has_only_restarted_would_hold_up_no_new_token`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
