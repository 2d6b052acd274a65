# L232: a replaced machine erased the pledged keys that its heir had issued

**Found by** the fault search, in seed 8796113022634, past the fault budget.

**How it showed.** An heir issued a pledged key, and lost its disk. Its partner led again from a disk without that key, so the destination took it for finished and erased the last copy.

**Cause.** A run that stopped without an heir in step discarded its ready keys, although the other machine might already have them by the pledge.

**Fix.** It leaves pledged keys on its disk, as a crash does. Any that nobody has issued stay until they expire.

**Test.** `the_seeds_of_l230_to_l234_and_t230_pass` in `crates/lab/sim/tests/search.rs`.
