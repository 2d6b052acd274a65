# K2530: after the master's node loses its disk, its waiting keys live ten minutes longer than `key_lifetime_s`

**Found by** a model checking a record of clients.

**Promises.** KEY18 (a restart only starts a key's time again), SVC6 and SEC11. Unlike K2403, it needs no change of lifetime.

**Takes.** One ordinary fault: an old or empty disk, or a second copy, at the master's node.

**Steps.** Every node runs with `key_lifetime_s = 6` from its first start. Alice takes a key. Kill `west`, empty its data folder and start it. Bob asks 25 s later.

**Expected** 400. **Got** the key. In a longer run, keys were given 602 s after the restart, and refused at 610 s.

**How often.** 3 of 3 runs. The control, which keeps the disk, held in 2 of 2. Under load, such keys were collected late, and were in decrypted copies of data folders. That included keys with a token, and peers' keys after a gateway's lost disk.

**Cause, traced by reading.** `Ledger::restore` (`crates/site/core/src/stock/ledger/mod.rs`) enters a key that has come back through `HeldKey::new`. That sets `may_be_issued_later` whenever the key has no owner, as here. `Terms::expiry` (`terms.rs`) then adds `UNISSUED_LIFETIME`, 600 s. That margin suits a destination, which cannot see a key issued. But a source issues only keys that its own run has bound.

**Fix.** A key that comes back to its source gets no time for being issued later, since a source issues only the keys that it has ready. One that an old disk has with no owner loses that time once its deed is believed.

**Elsewhere.** An old disk whose recorder is lost too could not tell which of its ready keys were issued, or when. Since [K2441](K2441.md) it asks the other end.

**Test.** `a_lost_disk_at_the_masters_node_adds_no_ten_minutes_to_a_keys_life`, in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`.
