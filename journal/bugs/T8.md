# T8: the search took a frozen reserve for a key that had outlived its lifetime

**Found by** a model running fresh seeds of the fault search (2199943255698).

**How it showed.** Long after its lifetime, both nodes were said to store a key that had been collected.

**Cause.** The simulator's, not a node's. Every node was restored to before the key was cut from a reserve, so both ends had its bytes in that reserve again, frozen until an operator acts. Neither could know of the key.
The search excuses that, but not once the key's lifetime has passed. It does not look through large records, so only a reserve of under 1,200 bytes showed it.

**Fix.** The excuse still holds after the lifetime if both ends went back, and have the bytes in a reserve and in no other record. A record of the key itself fails as before.

**Test.** `the_seed_of_t8_passes` in `crates/lab/sim/tests/search.rs`.
