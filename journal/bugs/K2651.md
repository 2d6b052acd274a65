# K2651: a key outlives its lifetime by ten minutes once its master's node has lost its disk

**Found by** a model tracing the search's seeds.

**Promise:** KEY18: a restart starts a key's time again, and no more.

**Takes:** one fault.

**Steps.** Set `key_lifetime_s = 6`. Issue a key, and restart the master's node with an empty disk. Ask for the key 24 s later. Expected: 400. Got: the key.

**How often.** One run of one. The control, which keeps the disk, gets 400. In virtual time, with a lifetime lowered from 100 s to 5 s, the key was on both nodes' disks after 683 s, and gone at 703 s. That is probably most of K2403.

**Cause (traced).** `Ledger::restore` enters a key that comes back with no pair, so `HeldKey::new` sets `may_be_issued_later`. `Terms::expiry` then adds `UNISSUED_LIFETIME`, which is 600 s. `Ledger::believe` (`ledger/deeds.rs`) learns from the deed that it was issued, and leaves the flag set.

**Fix.** It is [K2530](K2530.md).

**Test.** That bug's.
