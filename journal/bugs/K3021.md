# K3021: after two plain moves, a key that was read under a token is given to any other call

**Found by** a model checking a record of clients.

**Promise broken.** RTY4 ("and to no other") and SVC6. The reply is marked as a possible repeat.

**Takes** two moves, and no fault.

**Steps.** Alice and Anna are at `west`, and Anna's recovery node is `east`.

1. Alice gets a key under a token. Then `move alice --node east`.
2. Anna reads the key at `west` under the token `first`. A call with the token `second` gets 400, as it should.
3. Two seconds later, `move anna --node east`.
4. Anna calls at `east` with the token `second`.

**Expected** 400. **Got** the key.

**How often.** 2 of 2, and once in a random walk, where the second move was an `evacuate` and the call had no token. **Control:** if Alice moves after step 2, the call gets 400.

It also shows with no move of Alice's, and no token of hers: `west` is recovered, `evacuate west --back` brings Anna home, and steps 2 to 4 follow (2 of 2). If she reads the key before the recovery, the call gets 400. There `east` has kept the deed from the recovery.

**Cause,** by reading. Step 1 gives `east` a copy of the key's deed, for its token. That deed has a wrap whose heir is `east`, so `Estates::heirloom` takes it for the estate of a lost site. `Stocks::find` calls `awaits_heirloom` (`stock/moved/salvage.rs`), which rebuilds the key from the keepers' pads with the `read_under` of step 1. `west` is running and knows better, but `Seeker::adopt` leaves the source out of `unheard`, so the slave's reply does not wait for its word.

**Fix.** A slave's home opens a wrap only if the source is retired, or the slave last left it by a recovery or on an operator's word. Otherwise it asks the source, as if it had no copy. A brief wait for the source, as first proposed, would have left the answer to a timer. [The decision](../decisions/ending-an-estate.md#copies-of-a-wrap) has the options.

**Cost.** If a recovered site comes back, and its applications are then moved away with its word, their keys within it wait whenever it is down, until it is retired. So they do after any other move.

**Elsewhere.** If the site is lost with no recovery, an old copy was still believed ([K3201](K3201.md)).

**Test.** `an_older_deed_opens_no_key_that_its_running_source_has_closed` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
