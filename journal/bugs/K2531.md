# K2531: a restart undid a lower `key_lifetime_s` for keys that were issued under it

**Found by** a model checking a record of clients.

**Promises.** KEY21 (a fall holds for later keys), KEY18 (a restart only starts a key's time again) and SVC6. K2403 guesses at this after a lost disk, and has no test. No disk need be lost.

**Takes.** Plain use: lower the lifetime, and later restart the master's node in order.

**Steps.** Start with the default of 3,600 s. Alice and Bob rekey once, so no key waits. Set `key_lifetime_s = 6` everywhere, and `sync`. After 12 s Alice takes a key. Stop `west` with SIGTERM and start it. Bob asks 25 s later.

**Expected** 400. **Got** the key. By reading, it stays for 3,600 s. I did not wait for that.

**How often.** 3 of 3 runs. The control, with no restart, held in 2 of 2. K2530's control shows that a restart alone does not do it.

**Cause.** One longest lifetime was stored for the whole stock, and a start gave it to every loaded key.

**Fix.** That of [K2441](K2441.md). Each key is stored with its own lifetime, and the stock with each former setting and when it ended.

**Elsewhere.** The fault search found a second way. A peer that had been cut off through the fall said the old setting after a restart, and was taken to know of a rise that had not been stored. It now says when it was told that, in the source's running time.

**Cost.** That of K2441.

**Tests.** `a_key_keeps_its_own_lifetime_although_an_earlier_key_has_a_longer_one` and `a_node_that_has_missed_a_fall_does_not_undo_it`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. The second failed with stored ages alone. The script that first showed it holds, and is deleted.
