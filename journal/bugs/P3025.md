# P3025: a moved master's retry waits for the slave's dead site, although the key's source is running

**Found by** a model checking a record of clients.

**Promise broken.** RTY3 and RTY16 ("after a move, a retry gets the same keys"), and SVC33.

**Takes** a move, and one lost site.

**Steps.**

1. Alice, at `west`, gets a key for Bob, at `east`, under a token. Then `move alice --node new`.
2. `east` dies. Bob is recovered to `spare`, and `evacuate east --to spare --stopped` exits with 0. The pair gets new keys.
3. Alice retries.

**Expected** the key, which `west` has. **Got** `catching_up` for all 20 s of the test. Bob can collect that very key.

**How often.** 2 of 2, and it showed in a random walk. **Control:** if Alice has not moved, her retry gets the key.

**Cause,** by reading. `Stocks::salvage` asks only `holder_in` (`stock/deeds/estates.rs`), which is the key's destination until that is retired. That suits a recovery, where the source is the one that is lost. After a plain move either end may be.

**Fix.** If the destination has been silent for 3 s and the slave has left it, the source is asked too. Only the destination's word ends the deed, since a source on an empty disk lacks the key as well.

**Cost.** Such a retry gets 503 for its first 3 s, and its key is marked as single-path, since the source cannot know what the destination has sent. A destination marks the key too if the slave comes back. While the slave's own home is down, the retry still waits: that home would not know to mark the key.

**Test.** `a_moved_masters_retry_gets_its_key_from_the_source_if_the_slaves_site_is_lost` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
