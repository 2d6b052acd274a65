# K2532: one late collection and one orderly restart start the minute again for all newer keys that were read under a token

**Known issue.** No fix has landed.

**Found by** a model checking a record of clients.

**Promise.** RTY5: such a key is finished after a minute of collecting newer keys, and a crash can add 24 s. So KEY20 and SEC11 are late too.

**Takes.** Plain use: a slave collects one key out of order, and its node is restarted.

**Steps.** Alice takes keys A and B. Bob reads B under a token, and they rekey four times a second. At 48 s he collects A. At 50 s stop `east` with SIGTERM and start it. They rekey until 92 s. Bob asks for B under its token.

**Expected** 400. **Got** the key. By reading, it stays on both disks until about 110 s, and the most that is added is a whole minute for each restart.

**How often.** 2 of 2 runs. The control, in which Bob collects A first, held in 1 of 1. I first saw it in decrypted files from a run under load.

**Cause, traced by reading.** `Pair::marks` in `crates/site/core/src/stock/ledger/read.rs` stores the least count so far, in the order of IDs. So an older key that was just wanted lowers every newer key's count, and one with no count yet ends the list. `ReadKeys::resume` loads those.

**Fix.** Let marks rise as well as fall, by storing runs of equal counts. Or state the real bound. `Strays` stores its counts through the same code.

**Test.** `bugs/cases/k2532_restart_forgets_the_minute.py`.
