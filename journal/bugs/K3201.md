# K3201: after a site is lost with no recovery, a key that was read there under a token can go to another call

**Known issue.** It is what the fix of [K3021](K3021.md) leaves. The reply is marked as a possible repeat.

**Found by** the model that made that fix, by reading.

**Promise broken.** RTY4.

**Takes** a move, and a lost site that is not recovered.

**Steps.** Alice and Anna are at `west`, and Anna's recovery node is `east`. Alice gets a key under a token, and moves to `east`. Anna reads it under a token. `west` dies, no recovery follows, and Anna is moved to `east` with `--stopped`. She asks with another token.

**Expected** 400, or 503. **Got** the key.

**Cause.** `east` has the key's wrap only from Alice's tokens, and that copy is from before the reading. Only a recovery brings the recorder's later deed.

**Why it stays.** The same copy is all that is left of a key that Anna has yet to read, and nothing at `east` tells the two apart. To refuse both would lose that key once `west` is retired. To fetch a site's deeds with no recovery is a new protocol.

**Test.** `an_older_deed_opens_no_key_that_was_closed_at_a_site_that_is_not_recovered` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
