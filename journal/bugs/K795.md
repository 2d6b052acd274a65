# K795: a restart puts off the end of keys that were read under a token

**Known issue.** A key that its slave has read under an `Idempotency-Key` is finished after a minute of newer keys, but a restart or takeover of his node starts that minute again.

**Found by** a model reading the journal against the code, in `search --seed 8796190036082`.

**Cause.** In that seed a lossy line made the site hand over 20 s after the last fault, so the search's minute was too short. The key was not kept for ever. How long a slave has gone on reading is only in memory (`stock/ledger/read.rs`), since no clock is trusted across a restart.
A node that restarts more than once a minute keeps such keys until they expire, or until the pair has `quota_keys` of them.

**Fix to try.** Store, for each pair, the highest ID that had been read at each 10 s of reading. A retry puts a key back at the end of the queue, so that must be stored too, or the key could be finished under a slave that still wants it. Not built: it needs a new kind of record.

**Test.** `a_key_that_was_read_under_a_token_would_be_finished_in_a_minute_across_a_restart` in `crates/lab/sim/tests/scripted/endings.rs`.
