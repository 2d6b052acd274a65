# K2532: one late collection and one orderly restart started the minute again for all newer keys that were read under a token

**Found by** a model checking a record of clients.

**Promise.** RTY5: such a key is finished after a minute of collecting newer keys, and a crash can add 24 s. So KEY20 and SEC11 are late too.

**Takes.** Plain use: a slave collects one key out of order, and its node is restarted.

**Steps.** Alice takes keys A and B. Bob reads B under a token, and they rekey four times a second. At 48 s he collects A. At 50 s stop `east` with SIGTERM and start it. They rekey until 92 s. Bob asks for B under its token.

**Expected** 400. **Got** the key. By reading, it stays on both disks until about 110 s, and the most that is added is a whole minute for each restart.

**How often.** 2 of 2 runs. The control, in which Bob collects A first, held in 1 of 1. I first saw it in decrypted files from a run under load.

**Cause.** `Pair::marks` in `crates/site/core/src/stock/ledger/read.rs` stored the least count so far, in the order of IDs. So an older key that was just wanted lowered every newer key's count, and one with no count yet ended the list. A start also put the keys in the order of their IDs, and only the first can be finished.

**Fix.** Marks are runs of equal counts, which can rise, or be none. A start puts the keys in the order of their counts. Strays use the same code.

**Cost.** Up to 36 bytes for each key that was read out of order. Past 256 marks none rises, so a slave that collects in no order at all can still lose some of its minute. Release 0.5.0 finds no marks in the new record, so going back starts the minute again.

**Test.** `an_older_key_that_was_just_wanted_holds_up_no_other_after_a_restart`, in `crates/lab/sim/tests/scripted/delivery/minute.rs`. It fails without the fix. The script that first showed it holds, and is deleted.
