# W3020: after `move --stopped`, a retry gets a second key if its token came from a home that has been retired

**Found by** a model checking a record of clients.

**Promise broken.** RTY1, RTY3, RTY8, RTY16 and RTY17. Two running nodes know the token, so RTY1's exception for a retired node does not apply.

**Takes** a move, the loss and retirement of the first home, and then a dead second home. No `--force`, and no old or empty disk.

**Steps.**

1. Alice gets a key at `old` under a token. `move alice --node west` exits with 0, and her retry at `west` gets that key.
2. `old` dies. `retire-node old` exits with 0. Her retry at `west` still gets the key.
3. `west` dies, and its recorder runs on. Run `move alice --node new --stopped`.
4. She retries at `new`.

**Expected** the same key, or `catching_up`. **Got** 200 with another key. Bob can collect the first one too.

**How often.** 3 of 3. **Control:** with `old` running, the retry gets the same key.

**Cause.** `Estates::store` tells the recorder of an inherited token as `Record::Heirloom`, since "its source may retire". But when that recorder stands in (`AskTokens` in `machine/recovering.rs`), `TokenPage::read` (`node/tokens.rs`) takes only `Record::Deed`, so the page leaves those out. `Stays::lacking` does not wait for a retired home, so the token passes for new.

**Fix.** `TokenPage::read` takes `Heirloom` records too, and a page has them under `Deed` names, which release 0.5.0 reads. It costs nothing.

A recovery node took only `Deed` records from a lost site's recorder in the same way, which is mended with [L3023](L3023.md).

**Test.** `a_stopped_homes_recorder_gives_the_tokens_that_came_from_a_retired_one` in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
