# K2531: a restart undoes a lower `key_lifetime_s` for keys that were issued under it

**Known issue.** No fix has landed.

**Found by** a model checking a record of clients.

**Promises.** KEY21 (a fall holds for later keys), KEY18 (a restart only starts a key's time again) and SVC6. K2403 guesses at this after a lost disk, and has no test. No disk need be lost.

**Takes.** Plain use: lower the lifetime, and later restart the master's node in order.

**Steps.** Start with the default of 3,600 s. Alice and Bob rekey once, so no key waits. Set `key_lifetime_s = 6` everywhere, and `sync`. After 12 s Alice takes a key. Stop `west` with SIGTERM and start it. Bob asks 25 s later.

**Expected** 400. **Got** the key. By reading, it stays for 3,600 s. I did not wait for that.

**How often.** 3 of 3 runs. The control, with no restart, held in 2 of 2. K2530's control shows that a restart alone does not do it.

**Cause, traced by reading** in `crates/site/core/src/stock/ledger/terms.rs`. `Terms::store` writes one `longest_s` for the whole stock, and `settle_terms` gives it to every loaded key. The old lifetime stays in it while any earlier key waits, and until a later sweep calls `forget_before`. Here none has run. The loaded keys then hand it on to the next restart.

**Fix.** Store each former lifetime with the last ID issued under it, and give it only to keys up to that ID. `restore_terms` and `rolled_back_at` have the same mistake, with `peers_longest_s`, which also includes the other node's own setting.

**Test.** `bugs/cases/k2531_restart_undoes_a_shorter_lifetime.py`.
