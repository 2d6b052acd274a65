# K2857: a move starts the minute again if the master's node is away for 30 s

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** RTY5: the minute carries on after a move, unless the old node is silent. Here the slave's old and new homes both keep running. So KEY20 and SEC11 are late too.

**Takes** one ordinary fault: the master's node is down across its slave's move.

**Steps.** Bob reads a key under a token, and they rekey for 45 s. Stop `west`, Alice's node. Move Bob from `east` to `south`. Start `west` 35 s later, and `sync`. They rekey for 40 s more. Bob asks for the key under its token.

**Expected** 400. **Got** the key. By reading, up to a minute is added.

**How often.** 2 of 2. With `west` down for 10 s, it held in 2 of 2. I first saw it after a second copy of `west` had taken its place, when 128 keys were still given 89 s or more after their reading.

**Cause,** by reading. The old home tells its counts only for `TOLD_FOR`, 30 s (`crates/site/core/src/stock/ledger/partings.rs`). `ReadKeys::carry` drops the count of any key that its source has not yet named to the new home.

**Fix.** Have the new home keep a count until the key is named, or the old home repeat it while it still has the key. Or add this case to `docs/api.md`.

**Test.** `bugs/cases/k2857_late_source_restarts_the_minute.py`.
