# K3201: after a site is lost with no recovery, a key that was read there under a token can go to another call

**Found by** the model that made that fix, by reading.

**Promise broken.** RTY4. It is what the fix of [K3021](K3021.md) left. The reply was marked as a possible repeat.

**Takes** a move, and a lost site that is not recovered.

**Steps.** Alice and Anna are at `west`, and Anna's recovery node is `east`. Alice gets a key under a token, and moves to `east`. Anna reads it under a token. `west` dies, no recovery follows, and Anna is moved to `east` with `--stopped`. She asks with another token.

**Expected** 400, or 503. **Got** the key.

**Cause.** `east` has the key's wrap only from Alice's tokens, and that copy is from before the reading. Only a recovery brings the recorder's later deed.

**Fix.** A new home already asks the stopped site's recorders for the deeds with each moved application's tokens. Their answer now also has the deeds of that application's wrapped keys that have been read under a token. The home opens no wrap for it until they have answered, and then goes by the later deed, if its seal fits the key. The messages are the same, and a node of 0.5.0 leaves those deeds out or ignores them.

To refuse every such key until the site is back would have lost the unread ones once it was retired.

**Cost.** Such a key waits while a recorder of the stopped site is down, until that is given up. A recorder that has lost its disk too cannot tell of the reading, which is past the fault budget. The key is then served as before, marked as a possible repeat.

**Test.** `an_older_deed_opens_no_key_that_was_closed_at_a_site_that_is_not_recovered` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`. It also checks that the first token, and an unread key, are served.
