# K2857: a move started the minute again if the master's node was away for 30 s

**Found by** a model testing the core.

**Promise broken.** RTY5: the minute carries on after a move, unless the old node is silent. Here the slave's old and new homes both keep running. So KEY20 and SEC11 are late too.

**Takes** one ordinary fault: the master's node is down across its slave's move.

**Steps.** Bob reads a key under a token, and they rekey for 45 s. Stop `west`, Alice's node. Move Bob from `east` to `south`. Start `west` 35 s later, and `sync`. They rekey for 40 s more. Bob asks for the key under its token.

**Expected** 400. **Got** the key. By reading, up to a minute is added.

**How often.** 2 of 2. With `west` down for 10 s, it held in 2 of 2. I first saw it after a second copy of `west` had taken its place, when 128 keys were still given 89 s or more after their reading.

**Cause.** The old home tells its counts only for 30 s (`crates/site/core/src/stock/ledger/partings.rs`). The new home dropped the count of any key that its source had not yet named.

**Fix.** The new home keeps such a count until the key is named, and believes it then if the slave has not asked for the key meanwhile.

**Cost.** About 60 bytes of memory for each such key, for up to a lifetime after the last. They are not stored, since a new home that has restarted cannot know what the slave has asked for.

**Test.** `nor_does_a_source_that_is_down_across_the_move`, in `crates/lab/sim/tests/scripted/delivery/minute.rs`. It fails without the fix. The script that first showed it holds, and is deleted.
